# A slow device never got its whole setpoint

Found by the review of 0.2.0's device driver.

D1.

**How it showed.** Eight inverters shared a gateway that needs 30 ms for a request. The bus showed `applied`, with no warning, while none had its curve: 0.0107 pu over the limit.

**Cause.** Registers were read one by one. A change had to fit into what was left of the 5 s lease, and each retry began again. A write that was cut short was reported nowhere.

**Fix.** Each model is read in one request, and remembered until the next write. A change goes on while the lease is renewed. Three cuts in a row are a failure.
A device whose reading takes over 7 s is left out *before* the vote.

**Cost.** A gateway that is too slow for all its devices has all of them left out, though it could serve some.

**Tests.** `a_reading_asks_for_each_model_once...` and `a_change_goes_on_for_as_long_as_it_is_extended`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
`a_write_under_way_is_extended_with_the_lease` and `a_device_that_is_too_slow...`, in `crates/core/supervisor/tests/visits.rs`.
