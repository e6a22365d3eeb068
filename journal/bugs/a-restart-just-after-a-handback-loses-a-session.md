# A restart just after a handback loses a session

`upgrade::no_session_is_lost_with_standbys` failed twice under load. This is open.

**Cause,** as far as the simulator shows it. A bus that is handed back needs about a second to catch up, since its neighbour answers only once its own lease has been confirmed. If that neighbour is the centre, and stops meanwhile, both have restarted.
The only survivor has voted, so nobody can rule out a decision between the two, and the session ends in doubt. One of 40 copies of the test on two cores logged that very reason, as did a run of the suite in which it failed. No disk is believed about what did not happen, so no promise allows more.

**What would help.** Members could grant an urgent renewal at once, and not with their next heartbeat. That would shorten the window, and not close it.

**Test.** `blocks::known_issue_a_centre_that_dies_before_its_neighbour_has_caught_up_loses_the_session`.
