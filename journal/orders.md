# Emergency orders

An order is a cap that each host's supervisors enforce by themselves. It is kept with its scope in one record for each shard, and sessions see it as a published limit.

## The problem

In a pilot on eight hosts, "all solar off" was an ordinary session. It failed because an unrelated line was overloaded, and took 550 s with one site dark. Whatever needs agreement fails just when it is wanted.

## The choices

Only the chosen column was built.

| question | chosen | set aside |
| --- | --- | --- |
| How does it reach a host? | Straight from the operator, over HTTP or as a retained message, to every host that can drive the device. | Flooding along the tree stops at a dark site, and a list of buses does not fit a datagram. |
| Where was it first kept? | In `DeviceRecord`, which is already saved and copied to standbys. A home that returns gets it before it takes its buses back. | A slot of its own, with a second way of copying. |
| How do copies combine? | By number, with the earliest end. Lifting is an end in 1970. | The newest whole list wins: two operators would erase each other's orders. |
| How do sessions learn of it? | It narrows the `Capability` that the supervisor tells. The controller, the solver and the certificate are unchanged. | A field in the forecast, which a client of one's own would omit. |
| What does a device do without a setpoint? | It is *parked* by a hold of session 0, and its reading is shown to the rest of the supervisor as released. | Lowering only the fallback cap. Batteries, loads and model 123 have none, and would jump at each changeover. |
| Does a write need the lease? | No, only the right to renew. | With the lease, a host whose only neighbour is dark could not obey. |
| How is a device handed back? | The driver is given a device without cap or curve, and its existing removal of leftovers does the rest. | Writes of its own for each model. |

The cap also becomes an inverter's fallback, so it outlasts a dead host. The price is that it then outlasts its own expiry too.

## How it is checked

`hosts::orders` in the simulator reads the devices' registers ten times a second, under drawn caps, kills, cuts, pauses and sessions. `ORDER_SEEDS` sets how many.
The general sweeps draw no orders, since their record has no row for one, and `verify` would take a parked device for a setpoint that nobody committed.
Real nodes are tested against pymodbus, with four makes.

For 1,000 hosts with 50,683 devices, answered by one stand-in process on loopback, the command took 1.5 s. That measures the sender only.

## Wrong guesses

- The first test expected every device of model 704 to keep the cap after its node was killed. Only those with revert values do. So `is_lasting` comes from the cap that is read back.
- A session that is published in the very instant of a lifted hand-back still leaves the devices out, since they have not been read again.

## Left

A host that has lost its group stops driving after its holdover, and a battery's cap ends with that. Only a protocol with a lasting limit can mend it.

## Orders keep their scope

**Problem.** A host turned each order into an entry in the record of each device. A device that was added later had none, and got setpoints above a fleet's cap until the orders were delivered again.

| option | why, or why not |
| --- | --- |
| deliver the orders after each change | leaves a gap, and a change can be installed by hand |
| an entry for each bus | 10,000 writes for one order on a large host, and a new bus has none |
| one book for the host | simplest. But standbys merge each other's books, so one compromised host's order, or a post that was meant for one host, would spread through the fleet |
| **one book for each shard** | chosen. It is one record, and a holder's copy bears only on the shard that it holds |

An order for a subtree gains each bus whose parent it has. If that parent is on another host, the sender must include it, so the roster now lists the foreign buses that feed each host's. That tells a publisher where hosts meet.

**Not built: orders in `sweep` and `verify`.** A parked device holds a setpoint of no session, and a cap voids the proof. The simulator's watchers, the record and the check of excursions would each need an exception for that. The rig's seeded search checks the devices' registers instead.
