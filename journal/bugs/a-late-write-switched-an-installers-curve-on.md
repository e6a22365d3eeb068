# A late write switched an installer's curve on

Found by tests on real processes, behind a slow gateway.

**Seen.** A bridge's write that switches model 705 on got no answer. It landed after the installer's curve had been put back, and that then stayed on for good.

**Cause.** Once the timer and the curve are the installer's, nothing shows that the driver has switched the function on.

**Fix.** The curve is given back only when no write of this driver can still land. A reading shows that it is owed, so that neither a setpoint nor a hand-back forgets it.

**Cost.** The installer's curve is back `write_delay_s` later. A restart in that time does not wait.

**Test.** `a_late_write_of_a_bridge_does_not_switch_an_installer_s_curve_on`.
