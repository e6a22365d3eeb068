# A switched-out bus kept its setpoint

Found by the sweep, in the seeds 946040211 and 947010344. A release of slow devices stopped after its first write, and began again only 10 s later.

**Cause.** The release ran under a copy of the lease from the moment of the reload. A device that is not found just as it was left may be written to only once the lease has been confirmed again, and a copy never is.

**Fix.** It runs under the live lease for switched-out buses, and falls back on that copy only while there is none.

**Test.** `kept::orders::a_bus_that_is_switched_out_releases_its_slow_devices_in_time`.
