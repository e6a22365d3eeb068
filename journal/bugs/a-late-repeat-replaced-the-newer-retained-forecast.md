# A late repeat replaced the newer retained forecast

A tester of the clients and connectors suspected it, and a tester of the fixes to `publish` showed it.

**Seen.** Session 1 was published again through the broker after session 2. A host that had been away got the first when it connected, and the second failed with "bus 2 has no forecast".

**Cause.** `publish` sent its messages before it had read what was retained. And it gave way only to a forecast for which it saw a receipt, which a later repeat never does.

**Fix.** It reads the first host's retained forecast first. If that is newer, and its time has come, nothing is retained.

**Test.** `a_late_repeat_of_an_older_forecast_leaves_the_newer_retained`.

**Cost.** One more round trip to the broker.

## A forecast that the hosts refused

Suspected by a tester of the clients, and shown by a developer.

**Seen.** A host was away for session 2. Session 1 was then published again without its time of issue, or session 3 with a time an hour ahead. The other host refused that, but it took the place of session 2 at the broker, so the first host could no longer get that.

**Cause.** `publish` gave way only to a forecast with a later time, and retained its messages before any host had judged them.

**Fix.** If the first host's retained forecast is another, and less than a minute older than this one or than the present, the messages are first sent without being retained. They are sent again, and retained, once some host has taken the forecast.
So they are if no host has answered for 10 s or half the wait, since all may be away. One host's false refusal cannot prevent that while another takes it.

**Tests.** `a_lower_number_that_is_refused_leaves_the_running_forecast_retained`, `a_time_in_the_future_that_is_refused_...` and `a_forecast_that_follows_another_closely_is_retained_although_no_host_answers`.

**Cost.** A forecast that follows another within a minute is sent twice, and is not retained if `publish` is killed in between. Forecasts that come every five minutes are sent as before.
