# A wiped bus doubts a session after its clock stood still

Who found it was not recorded. What this entry left [is now mended](../evidence.md#doubts-without-a-vote) wherever some bus has had a forecast since its boot.

A regression. In the kept case `stop-after-restart`, a whole tree restarts, bus 1 with a corrupt disk. Its machine is then paused for 51 s with its clocks stopped, and it reported a session from that time as `in_doubt` without having voted.
Of the 20 seeds from 49207 on, none failed at 8ed1b816, 10 at 88a8e1d0 and 9 at e24108a4.

**Cause.** A bus without a survivor moves the stamps of boots forward when the tree's time jumps, so that [no session is committed twice](a-session-was-committed-twice-after-a-reload.md) once clocks are put right.
A stopped monotonic clock looks the same. A link shows it, but not whether the clocks were set as well, so a bus without its disk did not believe its links.

**Fix.** A link now measures the time lost. Every bus leaves out that much, and moves the stamps by the rest if that is over 3 s.
A neighbour whose monotonic clock has leapt would feign such a pause, so it says so in its report of the clocks, and its link does not count.

**Cost.** One byte in that report.

**What failed.** Believing any jump on a link, without measuring it: a pause of 2 s then let a session be committed twice.

**Tests.** `kept::a_wiped_bus_whose_clock_stood_still_does_not_doubt_...`, and in the controller's `wall_clocks` those with `a_pause`, `a_long_pause` and `a_leap` at the start of their names. None of 200 seeds of the kept case fails now.

**Left.** A bus sees nothing on its links if each neighbour was paused with it, as on one machine, or has restarted since. If no bus of the tree ran on, a run in which the wall clocks are put right instead looks the same, and needs the stamps moved.
Otherwise the buses at the machine's edge could pass their measurement on, which has not been built. The rule stays, since a second commit is worse than a doubt: `kept::known_issue_a_stopped_clock_that_no_link_shows_...`.
That case has the doubt in 54 of 1,200 seeds, and had it in 77 before the fix. Of 200 other seeds, none has it at 8ed1b816.

The sweep found it again in seeds 89000348, 89012404 and 89029582. In the last, the only neighbour's clock had stood still as well.

**A wall clock that leaps ahead** does the same to a bus that hears no other host and has had no session since its tree started: seed 91100530, `kept::known_issue_a_lone_clock_that_leaps_ahead_...`.
In another run that clock was behind at the boot and has been put right, and the forecast is the repeat of one that the tree committed before it lost its disks. The bus has the same readings in both, and `failed` would be untrue. It reports `failed` once it hears the others.

**Tried since.** A bus moved only its own stamp, and left the others' to them. Both tests of this known issue then stopped showing the doubt, and the controller's `wall_clocks` still passed.
It was not kept. A neighbour that is down or cut off when the clocks are put right cannot move its stamp, and by the code a wiped tree would then report its own commit as `failed`. That was not run.
A sound fix needs each stamp to say when its bus last vouched for it.
