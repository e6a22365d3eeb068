# What a silent device had done was forgotten

Found by tests on real processes.

**Seen.** A battery that charged by itself, or an inverter that ignored its cap, fell silent. The next commit gave its room away, with no mark.

**Cause.** Only the last reading counted, in memory, and a failed one cleared it.

**Fix.** The least and the most are in the record. Only 15 minutes of measurements without a setpoint or a cap refute them.

**Set aside.** A lifetime would bring the bug back in a long silence.

**The check of widths** knew nothing of measurements, and failed seeds 6 and 62 with erratic meters. Sparing all such runs would have hidden wrong ranges. So the simulator records each extreme that a lying meter shows, and the check allows that device that power from that time.

**Cost.** Such a device takes room for as long as it is silent.

**Test.** `neither_silence_nor_a_restart_narrows_what_a_device_may_do`.
