# A single-phase meter's current was tripled

Found by a tester of the devices and clients.

**How it showed.** In a balanced case, a meter of model 201 that gave 0 for phases B and C had 100 A at 250 V read as 0.075 pu, and not 0.025. That would shed solar on a line with room.

**Cause.** The worst phase's current was multiplied by the number of phases that had a value.

**Fix.** Model 201 counts as one phase at most, and model 202 as two. Models 203 and 204 are for three, where a current of 0 does not show that a phase is missing. It costs nothing.

**Test.** `a_meter_has_no_more_phases_than_its_model`.
