# A session counted on a cap that a hand-back then removed

Found by fault tests on real processes.

**How it showed.** A hand-back waited for a standby. The next session was proved at the cap of 3 kW. The standby returned, the cap went, and a line was 32% over its rating.

**Cause.** The waiting hand-back passed for a cap, which could rise only to the `fallback_kw`.

**Fix.** The controller is told of a hand-back as soon as the supervisor is, even of a silent device. It then counts on no cap, and expects none.

**Cost.** Room for all the sun while the hand-back waits.

**Tests.** `a_cap_that_a_hand_back_will_remove_narrows_nothing`.
