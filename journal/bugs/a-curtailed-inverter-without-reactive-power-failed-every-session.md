# A curtailed inverter without reactive power made every session fail

Found by the review of 0.2.0's behaviour on healthy feeders and hosts.

F2.

**How it showed.** A three-phase plant of 5 MW with a `kvarMax` of 44%, or of 0, had to be curtailed at the voltage limit. No session had any bound on its cost.

**Cause.** The importer turned any `kvarMax` into no reactive power at all. And with none, one phase's limit had a multiplier of 3,100, and the legs' prices were 660 from their mean. The bound holds a device's legs together
by giving up curvature in each leg's voltage, and that was more than the device had.

**Fix.** A device has [a range of reactive power](the-proof-ignored-the-limits-that-a-device-publishes.md), and the importer fills it in. For a curtailed three-phase inverter that is at the end of that range,
the bound holds the legs together pair by pair, which gives up curvature only in voltages that move apart. Other devices keep the bound that they had, and the two bounds [are tried in turn](pairs-of-legs-lost-the-bound-for-small-inverters.md).

**What failed.** Holding the device's change on the line of its power factor cannot help, since a Hermitian form has the same curvature in every direction. No weight of the old inequalities gave a bound.
Lending three times the device's curvature gave one that was 11.5% too low. Pairs for flexible loads too lost the sessions of one sweep seed in 150.

**Left open.** Of 70 feasible random feeders with one such plant on a long line, 40 are proved now, and 30 are not. 31 were before. We did not find out whether the Lagrangian itself is convex on the rest.
Since then a device also lends the curvature that its limit on reactive power adds. Of 64 variants of one such plant, 19 failed before that and 3 after, all with a fixed power factor.
`known_issue_a_curtailed_three_phase_inverter_with_a_fixed_power_factor_can_leave_the_cost_unproved` shows one.

**Tests.** `obedience::a_three_phase_inverter_without_reactive_power_can_be_curtailed`, `a_three_phase_inverter_with_little_reactive_power_can_be_curtailed` and `limits_on_reactive_power_are_kept_and_used` in the simulator, `the_inequality_of_a_pair_holds_in_every_power_flow`
for the certificate, and `test_a_limit_on_reactive_power_is_never_exceeded` for the importer.
