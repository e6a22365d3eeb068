# A wide balanced range was not proved

Found by small random cases. Of 2,000 balanced ones, 11 failed as "not converged", and release 0.3.0 commits most of those as `assumed`.

**Cause.** A summary from the source's side covered twice the whole swing of the current, even where the bus's own device made that swing. On a weak line no voltage was found for so wide a disc.
And a trunk allowed for errors by its own swing, although they are made where the devices are.

**Fix.** Such a bus tries three narrower discs. Any disc is valid, so the proof is as it was. Where the devices move their voltages by over 0.1 pu, the allowance follows that, as on an unbalanced feeder. It also allows more for the bend of a voltage.
The discs mended one case, the allowance two, and [the exact swings](a-swing-was-credited-by-a-guess-at-the-loads.md) one.

**What failed.** Taking the parent's voltages from the two ends of a wide range, in place of its linear model (`2aac6d3c`). It mended none, since the errors are in the subtree's equivalent load.
Narrower regions of voltage mended one case and failed more.

**Cost.** Marks beside wide ranges are greater.

**Still open.** Seven cases are left. In each, a voltage can fall by about 0.3 pu or more.

**Tests.** In `room`: `a_weak_line_is_not_proved_for_more_outflow_than_the_ranges_cause`, `a_balanced_trunk_allows_for_the_errors_of_a_wide_range_beyond_it` and `known_issue_no_bound_is_proved_for_the_widest_balanced_ranges`.
