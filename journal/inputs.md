# Files as people save them, and imports that said nothing

A table that is not as the reader expects is refused with its cause, and an importer notes or refuses whatever it changes.

## Tables
**The problem.** `q_min_kVAr` in place of `q_min_kvar` was an unknown column, and so ignored: a plant with a limit of 3 kvar was told -11.7.
Semicolons were reported as a missing column, and a row of commas refused the file. Trying those showed two more. In `limits.csv` every
column is optional, so semicolons hid the whole table. And the fourth line of a file was called row 3 if lines ended in CR LF, and the sixth was
called row 4 after two empty ones, because the `csv` crate dates a record from the end of the one before.

| option for a near miss | result |
| --- | --- |
| read it, whatever its capitals | not built. Three readers would have to agree: the checker, the sheet that `change` edits, and pandas, which would need the list of all columns. It also does nothing for `q_min_mvar` |
| refuse every unknown column | not built. Importers and users keep columns of their own |
| refuse a title that resembles a column which is missing | chosen. It is one function, and the other readers only see files that it has passed |

One slip counts only in names of seven letters or more, since `r_pu`, `x_pu`, `g_pu` and `b_pu` differ by one on purpose. Separators are named and not
detected: a file with semicolons usually has decimal commas too, and then `1,234` is a guess.

A tester then found that a note typed as `"old mill` swallowed every later row, and 100 kW of load with them. A file that ends inside a quote is now refused, and so is a
cell whose lines have just the commas of two rows. Refusing every cell of several lines would have been simpler, but spreadsheets write those.

## Importers
Every import is compared with its tool's own power flow. That cannot show what the tool passes over too: a tap without a changer type, a controller, a cost table.
Those now get notes. Refusing such taps was weighed and dropped, since SimBench's networks have no changer types, and in pandapower they have no effect either. Applying them
would make the case differ from the power flow in which users check it.

## Inexact circuits
**The problem.** A neutral that is earthed at several poles cannot be eliminated exactly. Two earlier fixes compared more and more states: full sun, each phase's devices, the heaviest sessions, 288 more. Each time
a circuit was found that hid its error in a state that was not drawn.

| option | result |
| --- | --- |
| refuse every circuit with an explicit neutral | not built. One that is earthed once is exact, and common |
| count the earthings | not built. It must also know when an earthing is solid enough, and whether a load returns through the earth |
| bound the error by the difference of the two impedance matrices | not built. It would be a true bound, but needs a column for each customer from both models |
| probe both networks, one phase at a time, with every customer at its own peak | chosen |

The networks are linear, so the question is whether they are the same network, and no session has to be drawn. The probe is not a bound, since errors of opposite signs can cancel. So its threshold is a twentieth
of the tolerance, and anything above must be accepted. The circuit that hid its error in session 2 of 289 is now refused, with an estimate of 0.0057 pu. The sampling of sessions and of extremes
is deleted. A probe costs at most seven power flows, whatever the length of the run. No IEEE or EPRI feeder is probed at all, since their neutrals are reduced in the files.

**What it costs.** A circuit whose error lies between 0.00005 and 0.001 pu used to import, and now needs `accept=["voltages"]`. The acceptance is kept in `buses.csv` and in the bundles, and each apply logs it.
