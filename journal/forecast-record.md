# One record of a forecast

**Problem.** A forecast was kept in three places under three rules: in the controller's checkpoint, in its list of provisional
forecasts, and by a host with standbys. The trees that it was for travelled beside it. Faults aimed at real daemons gave four wrong answers.

| fault | what happened | cause |
| --- | --- | --- |
| an inverter is replaced by a heat pump, and its host misses the next forecast | a load with a range of -10 to 0 kW was told +20 kW | the host's copy listed ranges by position |
| a host keeps its old bundle, and the tree's other host restarts | the tree committed for the old network | `trees` was never saved |
| the same without a restart, and the client leaves out `trees` | the same | it was optional, and provisional forecasts never had it |
| the client is away for six hours | a provisional forecast for dawn stood in at noon | it had no time on it |

**Choice.** A `ForecastRecord` holds the kind, the time of issue, the trees, the devices' numbers and the rows. It enters a controller through
one method, which fits it to the bus's present devices. Only the host saves it, whether the bus runs there or not, and gives it again to each controller that it
starts. So a client's answer waits for one write, and no longer for a controller's checkpoint. The checkpoint still names the forecast and the trees that
its iterate is for, because a standby may get that copy and not the post.

The one rule is that the latest time of issue wins. Session numbers play no part but to break ties, so a mistyped number cannot keep a
later forecast out.

**Must a client send `trees`?** These options were weighed by argument.
- *Default to any tree.* This is the third fault.
- *Default to the trees in the host's bundle.* No client would have to change. But the dangerous host is the one with the old bundle, and its default is the old tree.
- *Require it.* Chosen. A node cannot tell a forecast without `trees` after a change that it has missed from one on a quiet day, so it must refuse both.
  `provision` and `change` write the fingerprints to one file, which a shell client can paste into its query string.

**A provisional forecast's trees.** At first it named its own, and so died at every change. Worse, a tree in which only provisional forecasts
were left could have vouched for itself. Now a bus that has the real forecast announces the tree that it names, along with the prices, and the
provisional one is used for that tree alone.

**Expiry.** A provisional forecast is compared with the time of issue of the session in which it would stand in, so no host's clock is involved. Fifteen
minutes allows for two skipped periods.
