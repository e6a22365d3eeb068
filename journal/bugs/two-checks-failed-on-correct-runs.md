# Two checks failed on correct runs

Found by the sweep, and one by the model check.

K8 and K15. Neither was a fault of the controllers.

- **Sweep seed 20031622** used a provisional forecast, since a bus whose clocks had stood still refused the real one. The simulator did not log the stopped clock, because the bus was
  paused already. It now does for any bus that has a controller. Test: `kept::a_clock_that_stops_during_a_pause_explains_a_refusal`.
- **`deep_one_lost_disk_in_two_sessions`** broke `Recovers`. The check looked for a forgotten session in the status, which tells only of the newest. It now asks the outcomes about each session.
  Test: the search `a_lost_disk_in_two_sessions`.

`deep_change_that_moves_a_bus_between_overlapping_sessions` had been eased, by giving each forecast to all buses at once. It has every order of arrival again.

**Sweep seed 77000436** had a fallback "although nothing had failed". A session left a device out, and its bus lost its disk before it had released. So the next session's ordinary release was written as the fallback,
and `verify` looked only at that session and later ones. It now also looks at those just before, if the bus made no move in them. Test: `kept::a_release_may_be_the_first_...`.
In 85005507 a device was lost just after an ordinary release, and the next session left it out. It got the older setpoint after that decision, while its bus was cut off, and was released again before any bus nearby applied.
`verify` took that late setpoint to mean that the first release was not the fallback. It now counts only a setpoint from before the decision. Test: `a_release_stays_the_fallback_...` in the record's.

**In sweep seed 77004468** no bus received a forecast, because the simulator's client never offered it. While the hosts were down, a repeat of an older one with a false time had taken its place as the newest.
A repeat now displaces nothing. Test: `kept::the_client_offers_its_newest_...`.

**A forecast that is dated before the fleet's start.** With `wrong_issue_time` at -30 s in session 1, every bus rightly reported `in_doubt`, and `verify` said that they had not voted. So it did after a restart of the whole tree in those 30 s.
It compared their starts with the true time of issue. Now `allowances.json` says when the fleet was started, and by how much a session was dated back.
Tests: both `restarts::verify_accepts_doubt_...`. `a_false_date_excuses_doubt_...` forges a record to show that a date after some bus's start excuses nothing.

**Sweep seed 83001798** was a third. A bus got its forecast with a mistyped number, and dated 2 ms before the one that its neighbours had. It rightly refused that, and still told them its last iterate under that one's own session.
The simulator took it to have had the forecast. It now treats this as it does two times of issue without a typo, and still flags any other refusal as stale. Test: `mistyped-namesake` in `kept`.
