# No alert for a dead service

Found by tests of the tools on real processes.

**Seen.** With the service killed, none of its alerts fired.

**Cause.** They need its series, which vanish.

**Fix.** `ServiceDown` fires if no copy is at work.

**Cost.** None.

**Test.** "A dead service pages", in `service-alerts.test.yml`.
