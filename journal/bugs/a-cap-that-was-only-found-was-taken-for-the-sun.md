# A cap that was only found was taken for the sun

Found by a tester of the clients and connectors.

**How it showed.** A plant with 90 kW of sun was held at 32.7 kW. Its host lost its disk, and kept that setpoint up. The next `publish --history` planned for 32.7 kW, so the session lifted the cap: 1.116 pu against 1.05, without `proof_void`.

**Cause.** A bus that does not know its setpoints wrote `following` with no `told_kw` into its history, which reads as a plant without a cap.

**Fix.** Such a row's state is `kept`. It makes no plan by itself, and a plant that shows more in one than in any other row keeps the clear sky.
To count every such row as curtailed would be simpler, but each restart or takeover can write one, and a dark day would then be planned as clear for 30 minutes.

**Cost.** The history has a new value of `state`. The first session after a lost disk plans that host's plants for a clear sky, as after a first start.

**Tests.** `devices::a_cap_that_was_only_found_is_not_taken_for_all_the_sun`, and `a_plant_under_an_unknown_cap_keeps_the_clear_sky_...` in `planning`.
