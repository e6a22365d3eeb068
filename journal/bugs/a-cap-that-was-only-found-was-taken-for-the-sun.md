# A cap that was only found was taken for the sun

Found by a tester of the clients and connectors.

**How it showed.** A plant with 90 kW of sun was held at 32.7 kW. Its host lost its disk, and kept that setpoint up. The next `publish --history` planned for 32.7 kW, so the session lifted the cap: 1.116 pu against 1.05, without `proof_void`.

**Cause.** A bus that does not know its setpoints wrote `following` with no `told_kw` into its history, which reads as a plant without a cap.

**Fix.** The row has the cap that was read from the device.

**What failed.** At first such rows were only marked, and a plant that showed more in one than in any other row kept the clear sky. The tester of that fix restarted a tree on a dark day: a plant that was far below its cap was planned for a clear sky, and the feeder fell to 0.885 pu.

**Cost.** A device's status has a new field, `kept_kw`.

**Test.** `devices::a_cap_that_was_only_found_is_not_taken_for_all_the_sun` has a plant at its cap, and one that is far below it.
