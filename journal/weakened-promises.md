# Promises that 0.3.0 had weakened

Between 0.2.0 and 0.3.0, 34 sentences of the contract and its pages became weaker, many of them after a failing run. This entry says where each stands.
A promise whose words gave way to a failure counts as an open bug until the code keeps it, and is in [the known issues](../docs/known-issues.md).

## Restored
| promise | how |
| --- | --- |
| No device is proved at one point only | The strict policy commits nothing as `assumed`, once no host of the tree runs 0.3.0. [Ranges](ranges.md) has the attempts. |
| A restarted bus resumes from its iterate, and neither votes nor shows a session as applied until it has caught up | The code had always kept this. A shorter text had dropped it. |
| A bus records a forecast at once, a session goes on through a restart, and ordinary loss and delay end no lease | The same. A large host did lose its lease as it started, and that is mended. |

## Narrowed, and still open
| promise | what remains |
| --- | --- |
| Limits hold for all that a silent device may do | A limit can be `exposed`, and sometimes needlessly. Failing such sessions kept feeders outside their limits twenty times as long. |
| The cost is within 1% of the optimum | That optimum keeps room for silent devices. It follows exact power flows, but is an outer bound on an unbalanced feeder with many of them. `verify` credits the same, and does not ask whether a mark was needless. |
| A silent device's room covers its older setpoint | Its range is built from what it can physically do. While its neighbours wait for its timer, the commit is applied only in part. |
| Local settings stand between two setpoints for 60 s at most | With a long `revert_s`, an inverter whose limit also keeps its fallback cap can stay uncapped for longer. |
| No limit is passed in a changeover | A battery's ramp is slowed, so a line that was 47% over its rating is 1% over. |
| A setpoint is written whole | Only behind a gateway that takes a renewal in one piece. |
| An order caps a device at once, and lasts | It survives disks, takeovers and switching. A device can still pass its cap for one write, or when its hosts die. |
| Known wrong answers: a former fleet's setpoint, a replaced host, a small miss | Each has a test that is expected to fail. [Two runs](two-runs.md) shows which no design can tell from a healthy run. |

## Not mended
| promise | what stands |
| --- | --- |
| A tree that restarts in a changeover finishes it | The mechanism twice took a tree back a session, and stays deleted. The service issues one more session instead. |
| Every bus applies a commit by the deadline | Not at or beside a client that polls slowly. |
| A rewired bus with a lost disk releases at once | It can take six minutes. |
| Sessions go on if a host fails just after losing a device to a change | They fail for eight and a half minutes. |
| Clocks that all stand still, and a host that wakes believing in its lease | These are listed as assumptions, and also as open bugs. |
| A battery that runs out, a provisional forecast, a recloser, a device lost after the vote, a regulator moved by hand | The same. |
| One section leaves every group its majority if twelve hosts remain | Groups are now spread over zones, for which that was never shown. `change` warns instead. |

## Not weaker
The other sentences came with a feature or a mend, and describe it: measured limits, `holdover_s`, devices without a timer, shedding by batteries, the token that gives orders, limits under an order,
and what a host without its lease may write. Without standbys an older bundle was never refused at a reload, and its tree commits nothing. With a broker the audit's own posts have another edition, so 409 is the right answer.

Two more were about the README, which showed a sample of two hours as a day, and no longer listed the open bugs. It lists them again, and its day has every hour.
