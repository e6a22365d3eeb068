# Any fault excused any lost setpoint

Found by the review of 0.2.0's checks.

K6 and K10. The sweep and `verify` had one flag for a whole run, so any fault excused any late apply, doubt, fallback or device that was left out. A crash at any time, even a later one,
excused a release without a commit, and the end of a pause counted as a restart. That hid K4 and K40. The manual pointed to a list of these excuses that did not exist.

**Fix.** The sweep holds each against the faults that there were, by bus and time (`sim/src/excuses.rs`). `verify` excuses a release only after a restart since that apply, and takes a pause for a restart only at a bus that has not voted since its start.
The model check has lost its excuses for a late commit and for a failed one after a pause. [The manual](../../docs/study/simulation.md#what-the-checks-excuse) lists what remains.

**Two seeds.** In 9306293 one of two clocks was wrong, which the guarantees allow to cause doubt. The check looked for that only in the session's first minute, and the tree had taken it up after 173 s.
It now also looks at the minute before the doubt (`kept::a_wrong_clock_counts_for_a_session_that_is_taken_up_late`). The script of 8287754 has its rows since sessions are ordered by their times of issue.

In seed 43002368 no forecast was on record promptly, so `verify` dated the session too late, and missed that every bus had restarted since. The simulator now tells it when the first was issued
(`kept::a_session_is_dated_rightly_although_...`).

**Tests.** Those in `excuses.rs`, and `setpoints_are_kept_until_a_newer_commit` and `doubt_without_a_vote_needs_...` in the record's.

**`verify` too.** It kept the one flag, and the sweep kept three loose excuses: any fault for a stepper that never arrived, any pause for a bus that never reported, and none needed for a commit that first showed minutes after its date.
Now `allowances.json` has the faults by bus and time, and the sweep's checks of late applies, fallbacks and provisional forecasts have moved into `verify` (`verify/faults.rs`).
Two times of issue excuse doubt only at a bus that has restarted.
Forged records showed that an excursion was excused whole if a device fell back in its last second, or got its setpoint after its first. Tests: those with `with_fault` in the record's, `a_pause_puts_a_report_off_...` and `an_excursion_is_excused_only_...`.

Two times of issue also came to excuse doubt before a vote in a committed session, which they had not before. They no longer do: `namesakes_excuse_no_doubt_before_...`.

**A kill excused the next incarnation too.** A bus now owes a report each time that it puts the session on record, and that found [a bug](a-restarted-bus-logged-a-forecast-and-never-reported-it.md). Test: `a_bus_that_logs_a_forecast_again_...`.

**More excuses that reached too far.** All but the clocks' have a forged record in the record's tests.
- With standbys, any host's fault excused a fallback at every bus. The bus must now be changing hands.
- A start with no crash on record waived a report, with no fault at all. Namesakes excused doubt before any bus had voted, and an open switch excused it at every bus. A wrong clock excused it however small its error.
  Demanding a restart within the session was too much: in seeds 83031476 and 83032533 a bus of a new fleet doubted session 1, as its neighbour lost a line.
  A vote at the very instant of a start counts as the former controller's, but only if that stopped at the same instant.
- A stopped clock excused a provisional vote after any later refusal. That excuse is gone.
- A woken holder excused a repeated release at any later time, and its one logged apply excused any number of them at a bus without devices.

**The model check** did not ask whether outcomes spread in any search with a change, and one status `forgotten` excused every session. It now judges each session of each tree, by the restarts since that session began.
It skips only one whose tree a change has done away with. A rewired bus may drop only setpoints that were proved for its former site.

**The audit's 4 of 21.** Every third seed of a fleet has an outage in place of the `degraded` and `starved` sessions. Three forgeries need those, and a fourth a device that is lost for good, and the summary counted a forgery that it could not make as unnoticed.
It now tells the two apart. Seed 3 also showed a check that was blind: `only_lost_devices_are_left_out` excused anything up to 19 s after a storm. The storm must now have hit that device or its bus (`QUIET_STORMS` in `audit/fleet/forgeries.py`).

**Excuses that reached other trees,** found by a review of the checks. The sweep's own networks have one tree each, so it could not show them.
- With standbys, a fault of any host excused a late apply anywhere, even long after a standby had taken its place. `allowances.json` now lists the shards with their groups, and `verify` follows who runs each bus.
- An open switch, a wrong clock, a false date or a namesake in one tree excused doubt without a vote in every other. They are now listed by tree.
- A bus that was out of touch needed a fault in its tree, but its own crash was one, and so was a lost device.

Tests: the simulator's `trees`, and `with_standbys_a_machines_fault_...` and `a_bus_is_out_of_touch_only_...` in the record's.

**Left.** A forecast that is withheld from one tree excuses missing rows in all. Listing that by tree raised a false alarm: three machines of four were behind, so every tree refused the forecast,
but the simulator explains a refusal only by the faults that were aimed at the tree's own buses.
