# What a device is found with

The driver trusted a device to be as the standard describes one, with nothing switched on. Public reports on real makes gave seven wrong answers from that. Each stood for a kind, and this entry has the decision for each kind. No physical device has been driven.

## A read that fails

The state and the measurements were read in one request of 117 registers, and its failure was dropped, since "a device that cannot measure can still be driven". A battery in FAULT that refused long reads was told 28 kW, and its feeder was at 1.062 pu.

Now no failed read is dropped. A test fails each request of a reading in turn, and the reading must fail each time. Two more places dropped one: the serial number, and the search for a curve that an earlier case had left on.
A refused read is tried one register shorter, in case it ended inside a point, and then at half its length. The length that worked is remembered, so the refusals are paid once.
The cost: a device that lists model 701 and never lets it be read is no longer driven.

## Functions that are switched on

| option | verdict |
| --- | --- |
| give the device no reactive setpoint | wrong: at a power factor of 0.9 it then gives reactive power that the proof takes for 0 |
| leave the device out | wrong in the same way, and its real power is lost too |
| switch every such function off | makes the proof true, but takes away a volt-var curve that a grid code may demand, and that protects the feeder while no node does |
| switch off constant orders, and report curves | chosen |

A constant power factor is an order like ours, and ours takes its place. Many devices let `VarSet` override a curve, so a curve is a problem only unless measurements show that the setpoint is followed. The supervisor decides that.
Volt-watt and frequency-watt act only on a disturbed grid. `VarSetPri`, `VarRmp` and `WRmpRef` are still not written: a proved point is inside the circle, where priority does not matter, and a slow ramp shows in the measurements.

## Older models beside model 704

This was left open before, since a model 121 may be all zeros, and model 123 may mirror our own limit, which would then hold every later session down.

A rating of 0 in the older models now counts as lacking. For the mirror, my first rule was "it equals ours, so it is a mirror". That is wrong in the commonest case: an installer's limit of 25% makes the session tell the device just 25%.
So a limit that equals ours counts, until it is seen to change together with ours, or has our revert timer. After a restart, a mirror without a timer holds one session down, which is the safe way to be wrong.

## A limit that is latched

Switching the limit off and on at every step of shedding would reach such an inverter, but lets every healthy one jump to its full sun, once a second, on an overloaded line.
So it is done only for a device that has stayed 5% of its rating above its limit for 4 s without falling. A limit that keeps the fallback cap is never switched off.

## Repeated models

The library's discovery kept the last of each model, so a unit's second meter was read, and an inverter could take its serial number from a meter. The driver now lists the models itself, and splits the list at each model 1.
A device is the piece that has controls. Two such pieces are refused, since driving one leaves the other running outside the proof.

## Voltages

SunSpec does not say whether `VNomRtg` is to neutral. One make has 120 V over 240 V, which showed as 0.5 pu, and measured voltages now raise alarms. The two readings are at least √3 apart, so the one between 0.7 and 1.35 pu is taken.
The price is that a three-phase device at 0.55 pu would show 0.95. It trips long before that.

A meter's phase without a voltage does not count. So a balanced line that has lost a phase shows two thirds of its loading.

## A slow start

To wait after connecting would cost every dead device 1.5 s in each session's probe. So only a unit that has never answered is tried with a wait, in one try of eight.
It might just have come up at that moment, so it must also fail once without the wait before it is always given one.
