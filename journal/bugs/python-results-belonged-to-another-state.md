# Two Python results belonged to another state

Found by the review of 0.2.0's importers and inputs.

I10. `case.power_flow(10, record.setpoints)` gave 0.9220 pu for a commit that had 0.9792. And after a second run into one folder, the first `Record` gave the second's setpoints.

**Cause.** The power flow kept the taps where the case starts. A `Record` reads its files late.

**Fix.** `Record.positions` has the committed positions, and `power_flow` demands them with the setpoints of a case that has steppers. A `Record` notes which files are its own, and raises an error once they have been replaced.

**Cost.** Such calls of `power_flow` need one more argument.

**Tests.** `test_the_power_flow_of_a_commit_has_its_positions`, `test_a_record_never_answers_with_a_later_run_in_its_folder`.
