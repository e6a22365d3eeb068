# An Australian client's export was read as import

Found by tests of the drivers on real processes.

**Seen.** An inverter at 9 kW complied with a cap of 0, at -9 kW, and obedient devices showed `missed`.

**Cause.** The server knew only the signs of the edition of 2023. CSIP-AUS rests on that of 2018, where the direction 19 is export.

**Fix.** A solar inverter's own output settles its signs, since it cannot draw. Otherwise a client of CSIP-AUS has the older ones, unless it has a net reading or py20305's enterprise number.

**Rejected.** Going by `doeModesSupported` alone turns py20305 round, which sends that too. A column in the register leaves the default wrong. Fitting the sign to the setpoint would pass a battery that really runs backwards.

**Cost.** A battery's client of CSIP-AUS that used the newer signs must post net readings.

**Test.** `export_is_read_as_export_in_either_edition_s_signs`.
