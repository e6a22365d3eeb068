# pandapower's limits on devices

## The problem
The importer made a free device of every generator and store. It ignored `controllable`, the limits on p and q, and the stored energy,
so the controllers proved setpoints that nothing would follow. It also raised a rating by 5% where a generator ran at full power.

## What is controllable
| option | |
| --- | --- |
| all but what says `False` | `create_sgen` writes `False` by itself, while the network MV Oberrhein and every `storage` have no such column. So the outcome would depend on how a network was built |
| **what `runopp` controls** | one rule that users know, and it errs towards a failed session and not a false proof. The tutorials need one more line, and a case without devices warns |

A fixed generator goes into its bus's load. As a device with a range of one point it would be sent setpoints, and need a driver.

## Limits on reactive power
A device has a range of p and a circle. pandapower has a rectangle. Take 0 to 5 MW and ±0.3 Mvar:

| option | what is left |
| --- | --- |
| a circle within the limits on q | 0.3 MW |
| no reactive power | 5 MW, and 0 Mvar |
| **two devices, one for p and one for q** | all of it. A test gets the setpoints of `runopp` to within 4% |
| limits on q in the model | all of it, with unequal limits too, and one device to drive. Not built: it changes both solvers, both cost bounds and the bundle |

The last is the right one for a real inverter, which takes one setpoint. Until then, unequal limits are narrowed with a note, and
limits that exclude 0 are refused.

## What it showed
With little reactive power the relaxation is inexact more often. The tests' first network, with x = 1.33 r, failed for that reason as soon as its
generator had to be curtailed. Free reactive power had hidden it.
