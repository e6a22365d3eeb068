# A setpoint that was only found was not watched

Found by a tester of the devices.

**How it showed.** A node came back with an empty disk, or with its whole tree, and kept up the setpoint that it found. The battery then tripped, or restarted. The feeder stood at 0.844 pu, and nothing showed a `problem` or `proof_void`.

**Cause.** Only an ordered setpoint was held against the device's limits, and only a bus with an `applied` session looked for deviations.

**Fix.** A setpoint that was found is held against them too. The device shows `was_found_following` until its next order, and meanwhile voids the proof if it has a problem or no longer follows.

**A bus that lost its disk between its release and its apply showed no `proof_void` either,** as a tester of the core found. Only a release that this incarnation had ordered counted.
Now a bus that knows of a commit, and cannot apply it, is void while a device has no setpoint (`a_commit_that_a_bus_cannot_apply_is_void...`). That includes one that the commit had left out, since the bus cannot know.
Going by the phase `local_control` failed: the tester of that fix saw the void end with the next forecast, although that session failed (`a_bus_that_has_lost_its_vote_lacks_setpoints_until_the_next_commit`).

**Cost.** A device's status has one more field. An uncapped inverter that is derated in that time voids the proof, even if it has too little sun to notice, since the node knows only its cap.
A cap that was shed before the restart still stays as it was found, which is below what was committed.

**Tests.** `a_trip_under_a_setpoint_that_was_only_found_is_a_problem_too` and `a_setpoint_that_was_only_found_voids_the_proof_once_it_is_not_followed`.

## Regulators and capacitors

A tester of the clients found that the fix had left those out. After the loss of a disk, or a restart of the whole tree, a regulator was moved or stopped answering. The feeder stood at 1.082 pu, and no bus showed `proof_void`.

A bus that knows of a commit and cannot apply it is now void if it has a stepper (`steppers::a_bus_that_does_not_know_its_committed_position...`). Watching for a move from where it is first found would miss one while the node was down, and a step that was never sent, as the same tester then showed with a disk that was lost between a commit and its step.
The cost is that such a bus shows `proof_void` until the next commit even if nothing has moved.
The tester of that fix saw it for about 2 ms in 15 of 40 ordinary sessions too, while the bus saved a commit before its release. Leaving that phase out was built, and undone: the next tester hung a disk in it, and the tap stayed, at 1.056 pu with no `proof_void`.
It also showed for 5.7 s while the bus was `solving`, after a restart in mid-session with an intact disk. Both stay as a cost (`known_issue_a_bus_that_is_about_to_release...`): to let the void wait would delay the true ones too, and the alerts wait a minute anyway.

## A device that was never found

That tester also let a curtailed inverter fall silent while its host was down, and started the host with an empty disk. The feeder stood at 1.120 pu for 25 s before the device counted as `lapsed`, and only then was the proof void.
A `problem` had counted only in a device that was found with a setpoint. At a bus that cannot apply its commit, any now does (`and_if_a_device_does_not_answer_although_its_timer_may_still_run`). So a lost device that the commit had left out voids the proof sooner too.
