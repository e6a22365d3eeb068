# A net reading and a reverse one were added

Found by tests of the drivers on real processes.

**Seen.** A battery that charged at 2 kW was shown at 4 kW, and left out.

**Cause.** A net reading was filed as a forward one.

**Fix.** It counts alone for its phase.

**Cost.** None.

**Test.** `export_is_read_as_export_in_either_edition_s_signs`.
