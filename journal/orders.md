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
[`sweep --orders`](#orders-in-the-sweeps) draws a cap under every other fault.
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

## Orders in the sweeps

This was first set aside, since a parked device holds a setpoint of no session, and each check seemed to need an exception. One watcher now turns parking into a release before the others see it. Three things are checked:

- A host that has confirmed the order writes nothing beyond the cap, and releases nothing. Only a lost disk or a bus that is switched out excuses that.
- From 10 s after the order, each device's registers hold it within the cap, in every second that no fault of its bus explains.
- A session is feasible and within 1% in the capped problem. Where a bus may have voted without the order, its setpoint decides which problem that is.

Hand-backs, expiry and several orders at once are not drawn, and the plant's excursions are not judged in such a run.

**It found a lost order.** In 6 of 1,100 seeds from 440000 on, a host whose buses were all switched out confirmed an order and kept nothing, since each book belonged to a shard. Its devices came back uncapped.
Such a host now keeps one book. A test on real nodes then still failed: `order` had not sent it anything either, and left its buses out of a subtree. Both are mended. The service still passes such a host over until it is switched in.

Most of the first 20 failures in 150 seeds were the checks' own. A cap as a share of the rating doubles under an old bundle, so it is drawn in kW. The mode that the record infers from SunSpec registers says whose setpoint it is, and not what bounds the power.

| `sweep --orders`, on new seeds | from | seeds | failing |
| --- | --- | --- | --- |
| | 450000 | 480 | 450053: a device returns while its host's only witness has a stopped clock, and is not capped for 137 s |
| `--failover --layout real` | 451000 | 160 | 451039, which also fails without orders |
| `--curves --caps --device-request-ms 20` | 452000 | 160 | 452012: a fallback after a lifting, beside a stopped clock. 452083: a register shows the fallback cap for 0.12 s as a free device is capped, which counts as a second setpoint |
| `--failover --sites --caps --layout real` | 453000 | 80 | none |

**An order still needs a lease, or a device that the host has claimed.** On eight real nodes with standbys we killed all and started one. It saved the order and capped nothing, and the command said so. Without standbys it capped both its devices in 2 s.
A write without either right could overwrite the setpoint of a successor that has not heard the order. Lowering only an inverter's separate cap would not, and has not been tried.
