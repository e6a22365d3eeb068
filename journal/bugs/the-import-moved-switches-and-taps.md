# The import moved switches and taps

Found by a tester of the clients. In each case the import compared the case with an engine that it had already changed, and reported a difference of 1e-8 pu or less.

| how it showed | cause | fix |
| --- | --- | --- |
| A section that the file had transferred was fed from the other feeder, and a commit gave 1.116 pu in OpenDSS | Setting OpenDSS's mode resets every control, so each `SwtControl`, `Fuse`, `Recloser` and `Relay` put its switch back to normal. A `CapControl` did so with its capacitor | Those controls are disabled first, once any order that is due has been carried out. Capacitors are put back as they were |
| A held regulator was at 1.1 where OpenDSS leaves it at 1.06875, and the far bus was 0.029 pu off | The controls acted after every load had been given constant power | They act under the file's own load models, unless those have no power flow |
| A battery with `balanced=yes`, idle in the snapshot, passed a limit by 0.0055 pu | The property was not read | It raises `ImportMismatch` |
| A profile of `kvar` was ignored for a load of model 6 or 7 | Their reactive power follows no shape, and a profile went the same way | It is refused |

**What failed.** The command `disable` has a fuse close its line again, so the controls are disabled through the engine's interface.

**Cost.** One or two more power flows for each engine. A fuse no longer blows under a `load_scale`. A `Balanced` device must be accepted by name, also where the feeder is balanced.

**Tests.** `test_a_switch_stays_as_the_file_leaves_it_and_not_in_its_normal_state`, `test_a_capacitor_stays_open_although_its_control_began_closed`, `test_a_held_regulator_is_where_the_files_own_load_models_put_it`,
`test_a_device_that_balances_its_currents_must_be_accepted` and `test_a_profile_of_reactive_power_is_refused_for_a_load_that_keeps_its_own`.
