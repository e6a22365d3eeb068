# What a restarted bus goes by

A restarted bus acts on evidence that it can name, and otherwise waits for more. It no longer applies a commit on its clocks' word, nor releases on a guess about its past.
This replaced the lull and the rules that named three commits in each reply. It costs a wholly restarted tree the rest of its changeover.

## The lull

**Problem.** A commit began 20 s in which no bus voted in a newer session, so that a tree which restarted within them could [finish its changeover](bugs/a-restart-of-the-whole-tree-stranded-a-changeover.md).
Two tests showed a tree going back a session by it: after [two losses of every disk](bugs/a-tree-that-forgot-a-commit-voted-in-its-lull.md), and with backups from when all clocks were ahead.

**Options.** Only the last was built. The others look for evidence that the disks are current, and each fell to the argument given.
- *Read the devices.* One that still holds the older setpoint shows that nothing newer was applied there, but two sessions can have the same setpoint, and a bus without devices has nothing to read.
- *Keep a counter in the machine's memory,* which a restored disk would not bring back. A whole tree most often restarts because it lost power, and that clears the counter too.
- *Ask the publisher for its newest session.* A client over HTTP cannot be asked.
- *Delete it.* The two runs in the entry above are the same to every bus, so no design finishes every such changeover.

**Result.** Both tests now show the right value, and a forecast that follows a commit closely is no longer held up. A tree that restarts as a whole in a changeover is partly under local control until the next commit, as it already was after 16 s.

## A rewired bus without its commit

**Problem.** A bus that had ever been rewired released its devices if it found no commit from after its change. After a restart of all hosts with mostly lost disks, that commit had usually just been forgotten. The outside audit counted these as releases without a commit.
[Two runs](bugs/a-restart-released-setpoints-with-no-new-commit.md#what-is-left) show that the bus cannot tell at its boot. The wrong guess was that it has to decide then.

**Options.**
- *Never release without evidence.* An operator who has restarted a whole tree into a change would wait for ever to close the switch.
- *Go by the time since the change.* The audit changes the network every few seconds, and a real host can be down for longer than any limit.
- *Write the revision into the device.* Its only free register is the length of the revert timer, which already says who holds it.
- *Wait.* The release is only for the operator, who closes no switch without it and publishes nothing for the new tree before that. So the two runs differ a little later: in one a forecast names the new tree, and in the other none comes.

The last was built. A bus releases at once if its host has seen the change, or a survivor knows of no commit since. Otherwise it keeps its setpoints, and releases only if no forecast has named its tree by six minutes after the boot.

**Result.** The audit's `gale` with restarts of all hosts and changes had no such release in three runs (`463712 tca`, `587312 tca` and `463715 ftcao`).

**Cost.** An operator who restarts every host of a tree into a change, where a reload would do, waits six minutes. A tree whose forecasts stop for that long after losing its disks still drops those buses' setpoints.

**A wrong guess.** A survivor was first thought to be evidence enough for any ordinary change. Four searches of the model check then found trees in which every bus is changed, and so none survives. That is why the host says what it has seen.

### Old bundles

The same wait replaced the rules for [lines that old bundles bring back](bugs/a-rewired-bus-kept-another-trees-setpoints.md#when-in-doubt-release). Those had to be exact, since a wrong release was immediate, and so each reply named three commits with two flags each.
Now any restarted bus waits if the newest commit that it hears of was made by other buses, and it has no vote in that. The three cases that the exact rules missed pass, and the 64 mixes of disks in the other tests still do.

It costs those tests six minutes of simulated time, where the release used to come at once. And an unchanged bus that restarts without its vote after an ordinary switch now releases too, if no forecast for the new network comes in that time.

**What no design can tell.** In one run a bus is moved to another tree, the two trees commit different sessions, and every host of the first tree and of that bus then gets its bundle and disk from before the move. In another run nothing was ever changed or committed, and the hosts merely restart.
Bundles, disks and messages are the same. The first run needs a release, and promise 3 forbids it in the second. No end releases, so the procedure keeps the real switch open.

## A commit that a later one hid

The audit had once seen a bus log `failed` for a session that its tree had applied, after it was switched out, switched in and taken over. The takeover was a false lead, and no fault is needed but a lost message.

The bus votes in session 2 and misses the commit. The rest commit session 3 without it. Back in the tree, it cannot take that commit, which is another tree's. But it takes the word that every session up to 4 is closed, and "closed" means failed only above the *sender's* commit. By its own commit, session 2 looked passed over.

A newer commit that a bus cannot take now marks the sessions before it as forgotten. Keeping that mark to the bus itself would not do, since those behind it hear "closed" from it in turn.
The test is `a_bus_that_is_switched_out_after_its_vote_and_in_again_does_not_fail_that_session`, and it failed before the fix.

## Doubts without a vote

40,000 new seeds had 10 failures, and 9 of them were doubts without a vote. They had two causes.

**A stopped clock moved every boot.** A bus moves all stamps when the tree's time goes forward, in case the clocks [were behind](bugs/a-session-was-committed-twice-after-a-reload.md). A monotonic clock that has stood still looks the same, so one paused bus concluded that its whole tree had restarted.
Moving only its own stamp had been [tried and dropped](bugs/a-wiped-bus-doubts-a-session-after-its-clock-stood-still.md), because a bus that is down cannot move its stamp. But a bus that has found a forecast newer than its boot has a bound that its clocks no longer enter: that forecast's time of issue.
Each link now carries the earliest such time. It is a session's time and not the boot's, so that all buses of a tree tell the same, and it changes once.

**A half-changed tree.** While a change is held up, as by a dead bus, the others see a tree that no forecast names. A restarted bus then took the survivors' word for another tree's. But a neighbour that has stayed up has had the same neighbours all along, so each tree that it has seen held the restarted bus too. Its reply now names one.

The first form of these mended 6 of the 10 seeds, and the changes above had mended one. The guess that it would also mend 700018771 and 700035424 was wrong: their survivors had followed the half-changed tree, and named that.
A survivor now names the tree that its forecast names, if it has seen it. That mends both as they were shrunk, but each whole seed has [a second doubt](bugs/sweep-seeds-that-still-fail.md#four-seeds-that-were-traced-later).
The kept case `stop-without-witness` had shown its doubt in one seed of 20, and shows it in none of 300.

That was luck in part: of seeds 0 to 599, release 0.4.0 shows it in 284, and the build with wire 7 in 420 and 421. In seed 420 all three buses restart before any has answered another, so there is no survivor and no fresh forecast.
The paused buses then move every stamp, which is [the last row of the two runs](two-runs.md#what-the-last-row-leaves-open). Any change of timing can move such a seed into the test's hundred.
Likewise `stop-before-the-first-session` shows its doubt in one of 50 seeds in both builds, but not in the same one, so its test now tries 400.

**Tried on paper.** *A bus whose site has never changed needs only its neighbour's word.* It may have an old bundle, as a standby that has missed a change does, and would then log a false `failed`. A doubt is the lesser harm.

## A false survivor in a part of the tree

Seed 8200000553 with `--mixed` reported a commit as failed, and never recovered. We took it for a fault of wire 7, since 0.4.0 passes that seed. But its shrunk script, `wiped-while-parted`, fails as often there.

One of two hosts has a clock that is 95 s behind, and loses its disk after a commit, while the other's buses are switched out. Its boot is stamped by its own clock alone, so the forecast looks newer than the boot.
The argument for stamps needs *the same tree's* clocks. The bus became a survivor that had not voted, and once the tree was whole it refuted the true commit. Its neighbour erased its records, was given the commit again from the other side, and restarted twice a second to the end of the run.

| build | failing seeds of 0 to 599 | of 0 to 1,499: false `failed` | endless restarts |
| --- | --- | --- | --- |
| 0.4.0 | 16 | not run | 4 or more in seeds 400 to 1,400 |
| before | 14 | not run | 2 or more in the same |
| no survivor on another tree's clocks, if some site is known to be revised | 28 | not run | not run |
| no `failed` for a session that a neighbour's answer names as committed | 7 | 11 | 8 |
| that, and no survivor on one or two clocks of a tree that the forecast does not name | 7 | 18 | 0 |

The third row lost. In the seed that we traced, its condition lapsed just as the tree was joined again, probably since the revised neighbour restarts then. The last row was chosen, because a tree that stops for good is far worse than a wrong line in a log.
Its second change was not measured alone. What is left is probably a race: the stamp can reach a restarted neighbour ahead of both the clocks and the commit. That would need the same change of the wire as [the stopped clock](two-runs.md#what-the-last-row-leaves-open).

## A replaced machine that still runs

Without standbys, such a machine can report as `failed` a session that its successor has helped to commit. In one run a host is cut off from its neighbours, gets a forecast, and does not vote. Promise 3 demands `failed` of it.
In another it has also been replaced meanwhile by a machine that reaches none of the same devices, and the tree commits. The first machine's disk, clocks, forecasts and devices are the same in both, and it hears nothing in either.
It could always say `in_doubt`, but then no cut would ever be reported as a failure. So the contract assumes that a replaced machine is switched off.
