# The importers

Each importer reads the model that the other tool has built or solved, and not its files, and every import is compared with that tool's power flow. What a case cannot hold is refused, or narrowed with a note.
Since 0.2.0 a known difference is [an error](bugs/imports-known-to-be-wrong-only-warned.md) where this entry says that it warns, and [commits are judged in the source tools](../tests/test_commits_hold.py).

*From outside the repository:* the feeders' files, and the random circuits.

## pandapower and MATPOWER

A balanced case has no transformer ratios. Dropping them would shift voltages by the 3% of a typical tap, so the importer
refers one side to the other, which is exact in a tree. With that, and shunts taken at their solved voltage, 60
networks agree with pandapower's power flow to 5.5e-6 pu.

Of the MATPOWER cases, 23 end in code that converts from kW, and most of those from ohms too. Reading only the tables
would give a network wrong by a factor of a thousand, with no error. Matching the known lines would break silently on
the next variant, so the file is run: at first by a small interpreter of ours, and [now by Octave](#one-importer-for-each-tool).

### Asymmetric networks

pandapower's three-phase model gives each branch an impedance in the zero, positive and negative sequences. Two importers were written.

| | largest difference from `runpp_3ph` on the European low-voltage feeder | |
| --- | --- | --- |
| A separate one in Python, never committed | 6e-6 pu | It had its own handling of switches and taps, and refused parallel branches, shunts and several grids. |
| **The existing Rust importer, with two more impedances on each branch** (chosen, until [the importer moved](#one-importer-for-each-tool)) | 5.7e-6 pu | Switches, parallel branches, synthetic days and added devices work unchanged, and the command gets it too. |

That feeder has a stiff grid and only single-phase loads, and matched at the first try. A small test network with a weak grid, a shunt, delta
loads and two transformers did not, for two reasons:

- It was 6e-3 pu off because `runpp_3ph` silently ignores an `sgen` whose `type` is not `wye` or `delta`, and `create_sgen` sets no type. The
  importer keeps such an element, since it exists, and adds a note.
- It was then 1e-4 pu off because shunts had been taken as ungrounded. pandapower has them in the zero sequence too.

It now matches to 4e-7 pu. Only `Dyn` transformers are accepted. `runpp_3ph` also knows `YNyn` and `Yzn`, and those are refused by name.

### One importer for each tool

`feederwide import` parsed pandapower's JSON, modelled its lines, transformers and tap changers a second time, and interpreted MATLAB. The Python package
had to repeat parts of that for time series, such as which buses a switch fuses.

| | Rust | Python | greatest difference from pandapower's voltages |
| --- | --- | --- | --- |
| Parse the files ourselves (until `fa06a35`) | 2,186 lines, and 162 of tests | | 5.5e-6 pu |
| **Read the per-unit model that pandapower builds for its own power flow** (chosen) | about 90 lines, for the synthetic day and added devices | about 600 lines more | 4e-8 pu |

The old difference was our π model of a transformer against pandapower's T. Tap tables, second tap changers and neutral impedances are no longer refused, since
pandapower has applied them before we look. The price is that `_ppc` and `_pd2ppc_lookups` are not public, so the package asks for pandapower 3.5 or a later 3,
and every import is still compared with pandapower's power flow. The tutorial lost a command, but now needs the package compiled as well as the program.

Before the old importer went, both imported the 141 networks of `bench/scripts/real-cases`, with added devices and six sessions. They accepted the same 89 and refused the same 52.
Every column of `buses.csv` agreed to 2e-4 of its greatest value, and the added devices, the days, the switches and the coordinates were the same. Two differ on purpose:
`case33bw` loses the rating of 99,999 kA that stands for none, and the generator of `case4_dist` now keeps its limits on reactive power.

**MATPOWER.** pandapower's `from_mpc` reads a `.m` file's tables and silently skips the code after them, which leaves 23 cases wrong by up to a factor of a thousand. So Octave runs the
file, or the user saves a `.mat`. The converter also makes a generator of a negative load, and the two `case533mt` then had other devices than before. `read_matpower` makes the loads itself.

## pandapower's limits on devices

The importer made a free device of every generator and store. It ignored `controllable`, the limits on p and q, and the stored energy,
so the controllers proved setpoints that nothing would follow. It also raised a rating by 5% where a generator ran at full power.

### What is controllable

| option | |
| --- | --- |
| all but what says `False` | `create_sgen` writes `False` by itself, while the network MV Oberrhein and every `storage` have no such column. So the outcome would depend on how a network was built |
| **what `runopp` controls** | one rule that users know, and it errs towards a failed session and not a false proof. The tutorials need one more line, and a case without devices warns |

A fixed generator goes into its bus's load. As a device with a range of one point it would be sent setpoints, and need a driver.

### Limits on reactive power

A device has a range of p and a circle. pandapower has a rectangle. Take 0 to 5 MW and ±0.3 Mvar:

| option | what is left |
| --- | --- |
| a circle within the limits on q | 0.3 MW |
| no reactive power | 5 MW, and 0 Mvar |
| **two devices, one for p and one for q** | all of it. A test gets the setpoints of `runopp` to within 4% |
| limits on q in the model | all of it, with unequal limits too, and one device to drive. Not built: it changes both solvers, both cost bounds and the bundle |

The last is the right one for a real inverter, which takes one setpoint. Until then, unequal limits are narrowed with a note, and
limits that exclude 0 are refused.

### What it showed

With little reactive power the relaxation is inexact more often. The tests' first network, with x = 1.33 r, failed for that reason as soon as its
generator had to be curtailed. Free reactive power had hidden it.

## OpenDSS

The proof holds for the case. If the case is not the user's network, a true proof commits wrong setpoints. Small circuits that were imported, simulated
and put back into OpenDSS showed that: commits were 0.02 to 0.07 pu outside the limits, with no warning. The importer read the network from OpenDSS's
admittance matrices, but read loads, devices and the source from a few properties each, and so missed whatever else acts on them.
`OpenDssPlant` could not see it, because it replaced the circuit's customers with the case's.

### The choice

**Read the solved circuit.** A load is the power that it draws, and the source is the voltage behind its impedance. That covers `loadmult`, growth, exempt loads
and the phase order without naming any. An element joins two buses only if its matrix couples them, which covers every way of opening it.
A device's limits are not visible in one state, so they are still read property by property.

**Compare every import,** since the next misreading will be one that nobody has thought of. At first there were two comparisons, because one figure could not
tell a misread network from the known error of constant-power loads. `print(feederwide.from_opendss(MASTER))` gave the greatest difference, per unit:

| feeder | loads of constant power | the file's load models | transformers that the loads overload |
| --- | --- | --- | --- |
| IEEE 13 | 8.1e-10 | 0.0012 | 1, at 107% |
| IEEE 34 | 1.0e-9 | 0.011 | |
| IEEE 37, between phases | 5.8e-6 | 0.0031 | 1, at 125% |
| IEEE 123 | 1.6e-10 | 0.0012 | |
| IEEE 8500, unbalanced | 3.3e-8 | 2.9e-8 | |
| European low voltage | 1.0e-9 | 0.0011 | |
| EPRI ckt5 | 6.8e-8 | 0.0063 | 11, at up to 152% |
| EPRI ckt7 | 3.8e-8 | 0.023 | |

So all but one warned as shipped. Now that a case holds the loads' models, the one comparison is under those, and all eight are within 6e-6 pu.

### Public feeders as they come

Two of EPRI's four feeders were refused, and so were wye-delta banks, floating capacitors and open conductors. Four-wire deltas were imported, but their high leg was
always over its limit. The importer took a bus to be all the nodes of one name, and a branch to be a ratio and an impedance with nothing left over.

**One operation instead of a rule for each connection.** Every element is an admittance matrix, and whatever a case has no place for is removed by substituting
the nodes' voltages (`opendss/elements.py`). Ratings go through the same substitution, so they survive it. The tree is then grown node by node.

| in the circuit | what is substituted |
| --- | --- |
| a neutral with a reactor, a floating wye, an idle tertiary, jumpers behind single-phase regulators | those nodes draw no current |
| an open conductor, or a phase that another parent feeds | the same, within each branch |
| four wires | the phases are measured from the neutral, which then draws no current of its own |
| a grounded wye against a delta | nothing: what the ratio and the impedance leave over is a shunt at the parent |

Only two things needed the case format: the connection `120` for an inverter on two phases, and the nominal voltage of a high leg.

`bench/scripts/public_feeders.py` imports a feeder, adds solar, and judges noon sessions in OpenDSS. [Its figures](three-phase-inverters.md#epris-feeders-after-the-third-mend) are with the three-phase inverters.

**ckt24 is not radial.** We expected only a bus with two parents, and that is there. But phase 2 also has a closed loop of 25 branches, through two step-down transformers.

| option | |
| --- | --- |
| Refuse it | Right, but one lateral would cost the user 6,000 buses |
| Fold the loop into buses that carry both of its sides | Exact, but it needs four phasors at a bus. Not built |
| **Open it where it carries least, 0.43 A, and warn** (chosen) | 7.5e-5 pu as shipped, but 0.0024 pu with the added solar in full sun |

That last figure is why an approximated circuit is now also compared in full sun: idle inverters hide the error. A loop that matters in the file's own state is still refused.
Full sun is not the worst state. On seed 104 it showed 7e-5 pu, and two commits 0.0009 pu. On seeds 303 and 304 commits differ by up to 0.0015 pu on the loop, and so pass the limits of customers there. The import leaves no room for that.

**OpenDSS can have two power flows.** Above `Vmaxpu` a load of model 4 drops 4% of its real and 14% of its reactive power at once. On ckt7 commits reached 1.0507 pu, within the tolerance, and
OpenDSS landed at 1.0534. So a limit on such a jump is now moved 0.001 pu inside it. We expected that to end the matter, but the jump holds itself up: OpenDSS's iteration still lands up to 0.005 pu higher.
Started from the case's power flow it stays there, to 5e-8 pu in the three sessions tried. So 29 of 38 commits on ckt7 broke the limit, by up to 0.006 pu, and 7 of 8 on ckt24.

| option | |
| --- | --- |
| Carry the other piece | the jump is as large seen from there, and every load below it would be wrong |
| Keep each load's bus inside `Vminpu` and `Vmaxpu` | it was inside already. It would also take the wider band from anyone who asks for one |
| **Narrow each limit by what all the jumps together would do to its bus** (chosen, `opendss/room.py`) | on ckt7, 0.0016 pu at the median bus and 0.0066 pu at most. It also covers kinks within the band, which had only a note |

At 40% of its load, ckt7's band is narrowed by 0.003 pu typically, and by 0.008 pu at most. Each phase's loads jump in a power flow of their own, because on a weak neutral one phase alone rises further than all three. At first the tolerance was not added, and `OpenDssPlant` judged by the user's band (`fd8ce9af`).
That band held, but loads could still jump, and a user who overwrote a limit would have been judged too leniently.

### What a case cannot hold

- **Grounds behind a delta winding** are refused by their connection, unless a grounding transformer holds the zero sequence (`opendss/grounding.py`). The comparison alone would not do: an idle inverter in wye draws nothing in the file's state.
  Reading them rightly needs a zero-sequence impedance far greater than the loads', which `V = N U - Z I` and its sweeps are not made for. Of 80 random circuits that may have such
  grounds, 54 are now refused for one. Before, OpenDSS found no power flow for 152 of the 225 commits on those 80. (The generator of these circuits is not in this repository.)
- **Charging behind a delta winding** cannot be refused, since every line has some. Voltages between phases are hardly affected, but on 17 of 200 random circuits a current
  was off by more than 0.5% of its limit, and by up to 15%. With a warning alone, one of them committed a line 1.0% over its rating. These currents hardly depend on the load, so each such limit is now
  lowered by 1.25 times the difference. That is an estimate from one state, and no proof.
- **A limit on reactive power** is held at 0. Shrinking the rating would also cap real power, and a second device for the reactive power would give one
  inverter two setpoints. It costs the whole capability of an inverter with the usual 44% limit. A true limit needs a constraint in both solvers and both proofs.

### Ratings

Transformers are rated by default, and so are the lines [whose ratings the file states](bugs/the-import-dropped-the-ratings-of-lines.md). Any other line has only OpenDSS's default. With the transformers' ratings, three of the feeders above have no feasible session at their peak
unless devices help, and a note says so. A branch has one limit, on its secondary currents. It is set so that no winding of any of its transformers is overloaded, which
leaves 13% of a closed-delta bank unused, and more of a centre-tapped transformer whose legs are unequal.

### Taps

In OpenDSS a tap on the secondary scales the secondary's impedance with its square, and one on the primary does not. `tap_pu` did only the latter, and at 1.05 on a
substation a bus was 0.003 pu under its limit. Scaling the impedance always would have moved the error to primary tap changers, and changed the meaning of existing cases.
So the column `tap_side` says which it is. Both agree with OpenDSS to 1e-6 pu in `tests/test_opendss_fidelity.py`.

### What went wrong

- OpenDSS's controls act only after a power flow has converged, and on ungrounded systems rounding can keep it from 1e-7. The old importer ignored that, and took
  the regulators of one random circuit up to six steps from where they settle. The tolerance is now loosened until it converges, and a circuit that never does is refused.
- ckt24 asks for a trace file, which its first engine locks, so a second import in the same folder failed. Each engine now has a temporary folder.
- Disabling an `InvControl` does not release its inverter, which stayed at 2,463 of 4,500 kW. The plant makes such devices anew.
- A `Storage` that is given `kWRated` but no `kVA` keeps OpenDSS's default `kvarMax` of 25. It looked like a misreading, but is the circuit's limit.
- The first transformer limit ignored the taps, and the first plant took two phases of an ungrounded bus for a 120/240 V service. Both showed only on random circuits.

## Time series

Both importers made one session. A study needs a day, and a SimBench day took 96 calls of `from_pandapower`, each of which read the whole network again.
The 96 cases were also strangers to each other: every one began with its batteries as full as the file said, and every session was a cold start.

### The choice

**Import the network once, and describe each session as a change to it** (`_series.py`). An importer says how much more each bus consumes, and what each device's range is,
as arrays over time. The alternatives below were set aside by argument, and have no numbers.

| question | choice | set aside |
| --- | --- | --- |
| Who reads OpenDSS's loadshapes? | The engine solves each session's hour, and we read the powers. `UseActual`, `qmult`, and the fall-back from a yearly to a daily shape then need no code | Reading the shapes would be faster, but it is the mistake of [the first importer](#opendss) again |
| Profiles have steps of 15 or 60 minutes, and sessions of 5 | Powers are interpolated, and a price holds until the next | Holding powers too makes two of three sessions repeat the last, which flatters a warm start |
| A battery's energy | The case has its capacity and its first charge, and the simulation [carries it](devices.md#batteries). Its profile is only what it prefers | Following its profile would leave the controllers nothing to dispatch |
| Regulators and capacitors | They stay where the snapshot leaves them | Moving them as OpenDSS would without our setpoints puts them where they would not be with them |

`from_opendss` takes the same `profiles`, `step_min` and `energy_price` as `from_pandapower`, through the same code. A profile overrides its element's loadshape.

### Checks

`tests/test_series.py` compares sessions with each tool's own power flow at the same time step, to 1e-5 pu. For each importer it also gives an empty battery half an hour
of cheap energy and then a high price. The battery sells what it bought, less its reserve, and no more.

### What went wrong

- The importer narrows a battery's first range to its charge, because a central solver takes no readings. Copied to every session, that range would keep an empty battery from ever
  discharging. So only the first session is narrowed.
- `OpenDssPlant` takes session 1 for the circuit's own state, which a case with profiles does not have. It would have judged every session against the wrong loads, so it refuses such a case without `imported`.
- Giving a load a shape with `UseActual` silently sets its `kW` to the shape's peak, and that is then the snapshot's load.
