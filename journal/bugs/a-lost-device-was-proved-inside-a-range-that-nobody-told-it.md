# A lost device was proved inside a range that nobody had told it

Found by the review of 0.2.0's proofs.

C2 and C3.

**How it showed.** An inverter with 65 kW of sun and a limit of 20 kW on its export was out of reach. Sessions committed with it at 20 kW, and it delivered 65 kW:
0.026 pu and 9.6% beyond the limits, and `verify` found nothing. And a lost inverter of 5 kVA with 5.01 kW of sun made every session of its tree fail.

**Cause.** `Device::fallback` moved the preferred power into the forecast's range, which only a setpoint can enforce, and ignored the rating. The simulated plant called the same function.

**Fix.** The fallback is the preferred power under the cap and the rating. A battery or load whose range ends at 0 stops there, since a full battery cannot charge.
Any other end may be physical, or only a wish, such as the hour that a battery must be able to keep up a setpoint. So if a lost battery or load prefers a power beyond one, its bus does not vote.
The plant now works out by itself what a device does without a setpoint.

**Cost.** A session fails if the true fallback breaks a limit whatever the others do, or cannot be known.

**Tests.** `obedience::a_lost_inverter_is_proved_at_its_sun_and_not_at_its_limit_on_export`, `a_lost_inverter_with_more_sun_than_its_rating_stops_no_session` and `a_lost_battery_is_not_proved_to_spare_its_charge` in the simulator fail without the fix.
`a_lost_battery_that_is_full_is_not_proved_to_charge` guards against treating batteries as inverters.
