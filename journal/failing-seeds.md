# Following failing seeds in the code

[24,000 new seeds](releasing-0.3.md#24000-new-seeds) left sixteen failures that were neither of cost nor of a second copy's stale state. Their causes had been guessed from the scripts.
We shrank each, and printed the agreement's state, or the lease's, at every poll. Seed 910073, and what 16,000 further seeds found, were traced with them.

## Causes in the product
| seeds | the guess | the cause | the fix |
| --- | --- | --- | --- |
| 472000156, 472000694, 472001764 | The wait for a moved device's former host is just longer than the check allows. | That host was up, and had long left the devices. It says so with its grant, and never granted. It had woken, and a neighbour had told it the successor's epoch before it heard the claim. A member refused every epoch that was not above the highest that it knew. | An epoch that was only learnt keeps out lower ones. A member still grants no two claims with one epoch. |
| 471004288, 471009142, 910073, 571003999, 571005445, 571008642 | Not traced. | Both hosts of a moved device mark it, and each takes the other's mark for that of a second copy of itself. A flag kept that for the life of the process, only because a controller could not be told that the copy was gone. | It can now be told, and the flag is deleted. |
| 471001471 | The only adjacent host died in a changeover. | It had died before. The commit then came ahead of the new lease. The order to release ended the renewals, and could not be carried out. | A release for a commit waits for the lease. Without that it could not be confirmed, so no neighbour waits longer. |
| 571001253 | New: **a committed session was reported as failed.** | Two wiped buses were switched apart from the rest, and their one clock was 7 s behind. They stamped their boot before the issue, and rightly doubted that. But when the tree was joined again, the same stamp counted as the word of a bus that had been up throughout. | A doubted stamp is not first-hand, and a boot counts only if it stays before the issue when the clocks are set forward. If the clock stays behind, it is still [a known issue](../docs/known-issues.md#wrong-clocks). |

## Causes in the test bench
| seeds | what was wrong |
| --- | --- |
| 472000302, 472007676, 472008915, 473006183 | A script with an old bundle raised the bus's revision for the whole run, but only at its home. So the fleet was never calm: each handback looked like a change that had been made and undone. All of the bus's machines now have that revision. |
| 473002066, 571005821 | The device had been released for a commit, and a fault then kept the bus from confirming that. The check knew only of a kill within a second. It still needs the commit, a stop of the controller, and a session that rightly leaves the device out. |
| 471006868 | A former copy voted while its successor was paused. The check took that for the successor's vote, and so for proof that the tree had a survivor. |
| 471006784, 471003148 | A host without a controller refused the forecast, for its wrong clock or for a bundle that lacked the bus. The first was not logged. The second was judged by the end of a pause, and not by the issue. |

Each seed passed with the batch that had its fix. The fixes were not run one by one.

## Still open
| seeds | why |
| --- | --- |
| 471003797 | A monotonic clock stands still before the tree's first session, while its host hears nobody. That looks just like clocks that were behind at the boot. |
| 473001161, 572000696 | Few hosts are up, and a clock is far behind. In the first, a late forecast cannot be told from one from the future, so it is refused. In the second, one host refuses it, and the others hold it without a lease. |
| 571007693 | The only buses that took the forecast were joining, and were switched out 2 s later. |
| 571008468 | A mark just after a neighbour's restart makes a host give way to a forgotten successor, and believe in a second copy for good. A moved device can make that mark. |
| 571010772 | No bus took the forecast. It is not traced. |

## New seeds
| sweep | before | after, with all the other mends of that day |
| --- | --- | --- |
| plain | 10 of 10,000 fail, from 571000000 | 3,000 from 571010000 were cut short, with one failure so far |
| `--failover` | 4 of 6,000, from 572000000 | 0 of 1,000, from 572010000 |

That is too few to give a new rate.
