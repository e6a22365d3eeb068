# The demo, and one verdict

## A false alarm
The demo's report opened with "Broken: promise 2", while the terminal said that no promise was. There were two causes.

**The allowance for clocks reordered one bus's own steps.** To give each `apply` the benefit of the doubt, the check moved it later by
the clocks' error. A standby boots into the session in force, and may release it a moment later. Moved past that release, it seemed to
hold the old session until it applied the next. On one record of the old demo, allowing 1 s gave a broken promise and a longest changeover of 18.3 s, where the true one was 0.2 s.

| option | |
| --- | --- |
| move an `apply` no further than its bus's next release | Not built. It shrinks a short spell to nothing, so a brief real violation could pass |
| **move nothing, and compare spells** | Two neighbours' spells of different sessions clash unless one ends less than the error after the other begins |

With no allowance, the rule is the same as before. `a_brief_overlap_is_excused_only_if_the_clocks_could_explain_it` has a spell of 0.1 s on either side of that bound.

**The report and `verify` judged by different allowances.** A record did not say how it was made, so the report guessed leniently: faults, no
least delay, and 1 s for the clocks. So it could also hide what `verify` found. Now `sim` and `run` write `allowances.json`, and the report, `verify`, Python and the
demo all read it. `merge` cannot know the clocks' error, so for its records both commands take the same options.

The test missed all this because it ran the demo without the takeover, and only looked for the report's file. `tests/test_demo.py` runs `scripts/demo` itself, and reads both pages in a browser.

## Twelve thousand buses on any machine
Three sessions, 60 s apart, with one of 32 hosts killed in the second. Each row is one run, with the live view open, on a machine whose 32 cores had a load average of 27 to 74.

| command | hosts | after the build | processor time | sessions applied after |
| --- | --- | --- | --- | --- |
| `taskset -c 18-29 scripts/demo` | real processes | 204 s | 698 s | 43.5, 36.9 and 38.5 s |
| `taskset -c 30,31 scripts/demo` | simulated | 143 s | 233 s | 41.8, 34.1 and 30.4 s |
| the same, with the browser on those two cores as well | simulated | 145 s | 223 s | the same |

In another run the simulated demo held 2.3 GB at most. Real processes kept 3.4 cores busy on average, and cannot stretch time as the simulator can. We ask for 12 cores because that is the fewest on which we have run this case. Fewer may do.

**The live view of a simulation** is the same page, fed by the simulated controllers' own `status` once every virtual second. Replaying the
finished record would have needed a second reading of every state, and would have shown nothing for the first two minutes. Looking does not change the run, which a test checks. The
simulator is held to twice real speed, so that the takeover lasts at least three seconds on the page.
