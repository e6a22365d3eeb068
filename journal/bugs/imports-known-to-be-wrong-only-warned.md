# Imports that were known to be wrong only warned

Found by the review of 0.2.0's importers and inputs (I6), and by the runs on EPRI's feeders (K33).

I6 and K33. A loop that the import opened gave 1.0523 pu, and broke limits on EPRI's ckt24. A source that may take no power back got 247 kW, and an inverter of 250 kVA was told 300 kW.
Two kinds of MATPOWER case were off by 0.011 and 0.042 pu.

**Cause.** Differences were warnings or notes, which a written case does not keep. A rating was raised to the element's own power. MATPOWER cases are compared only with what pandapower makes of them.

**Fix.** `ImportMismatch` is raised unless `accept` names each difference. Powers are cut to `sn_mva`. `read_matpower` refuses a transformer with a susceptance, and slack generators with different voltages.
A circuit that the tree only approximates is now compared with its batteries at full power both ways, as well as in full sun.

**Cost.** ckt24 needs its loop opened in the file, by the command in the message. `case33bw`, and other MATPOWER cases with limits on their slack generator, need `accept=["ext_grid 0"]`.

**Tests.** `test_a_loop_is_opened_only_if_that_is_accepted_and_hardly_matters`, `test_notes_say_what_was_assumed_or_left_out`, `test_an_inverter_that_is_smaller_than_its_panels_keeps_its_rating`,
`test_what_pandapower_would_misread_in_a_matpower_case_is_refused`.
