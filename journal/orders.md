# Emergency orders

An order is a cap that each host's supervisors enforce by themselves. It is kept with its scope in one record for each shard, and sessions see it as a published limit. A cap [needs no lease](#a-cap-without-a-lease).
How orders travel and outlast faults has since been [designed anew](keeping-orders.md).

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
| What does a device do without a setpoint? | It is *parked* by `Change::Park`, and counts as released. | Lowering only the fallback cap. Batteries, loads and model 123 have none, and would jump at each changeover. |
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
Such a host now keeps one book. A test on real nodes then still failed: `order` had not sent it anything either, and left its buses out of a subtree. Both are mended.

Most of the first 20 failures in 150 seeds were the checks' own. A cap as a share of the rating doubles under an old bundle, so it is drawn in kW. The mode that the record infers from SunSpec registers says whose setpoint it is, and not what bounds the power.

| `sweep --orders`, on new seeds | from | seeds | failing |
| --- | --- | --- | --- |
| | 450000 | 480 | 450053: a device returns while its host's only witness has a stopped clock, and is not capped for 137 s |
| `--failover --layout real` | 451000 | 160 | 451039, which also fails without orders |
| `--curves --caps --device-request-ms 20` | 452000 | 160 | 452012: a fallback after a lifting, beside a stopped clock. 452083: a register shows the fallback cap for 0.12 s as a free device is capped, which counts as a second setpoint |
| `--failover --sites --caps --layout real` | 453000 | 80 | none |

**An order still needed a lease, or a device that the host has claimed.** On eight real nodes with standbys we killed all and started one. It saved the order and capped nothing, and the command said so. Without standbys it capped both its devices in 2 s.
A write without either right could overwrite the setpoint of a successor that has not heard the order. Lowering only an inverter's separate cap would not, and was not tried.

## A cap without a lease

**Problem.** A host that had restarted alone, had outlasted its holdover or had lost a device saved an order and wrote nothing. Such a host cannot tell whether another drives the device, nor which of the two has missed an order or a lifting.

| option | why, or why not |
| --- | --- |
| lower only an inverter's separate limit | batteries, loads and model 123 have none |
| lower the real power, and renew the rest | keeps a session's reactive power up for longer than a successor waits, against promise 2 |
| claim the device | ends a live holder's holdover |
| **park it, under whatever claim it has** | chosen, and the only one built. Parking belongs to no session, so promises 2 and 4 have nothing to lose |

[Four rules](../docs/operate/orders.md#without-a-lease) keep a stale host from doing harm. The operator's delivery is the only evidence that an order is still in force, so only that lets a host override a setpoint.
In the simulator's tests, a host that restarts alone has capped its device within 4 s, and a standby whose whole group has just died within 9 s. Seven of those go to learning that nobody holds the shard.

That was not enough: a home that came back without the order took the lease and undid the cap. So a candidate now tells the others of each cap that it has from the operator, in fragments of the copies' channel. It passes on nothing from its disk, which may be old, or from another host.

A client of IEEE 2030.5 is left out. It follows the newest control of any host, and no host sees another's, so none of the rules can be applied.

## Sections that are switched out

**Problem.** The supervisor that releases a switched-out bus lost its shard's book, and restored the case's fallback. `order status` exited with 0, since it dropped answers for devices that the roster lacks.

Giving such a bus a book (baf60e13) kept the cap only in inverters with revert values, and no new order reached the section. It now has the same supervisor as a shard without a holder, is released again when a cap ends, and is counted.
Its process test runs with and without standbys, through a restart, a tighter cap and a lifting.

A second reading on real nodes found four more faults, none of which the sweeps had shown:

- A host's first order missed those of its buses that were already switched out.
- A hand-back that was on record was not repeated after a cap that another host had put in. A cap that is new to a book now puts such a record in doubt, even if it has been lifted.
- A host that had missed a lifting capped a section beside its holder, and had no lease to undo that.
- A device that was silent at the lifting kept the cap, and `order lift` did not wait for its host.

## What the seeds were

| seeds | cause | mend |
| --- | --- | --- |
| 450053 | The host had no lease. | Parking without one. |
| 452012, 815100018 | A lifting changes the fallback cap, so the setpoint no longer counted as whole, and only a lease could set that up. | It is set up under the right to renew, or overlooked if the setpoint was only found. |
| 452083, 815100028, 944010012, 944030014 | A limit and its revert value were written one after the other. In between, the old cap passed for a setpoint, with no timer. | One write for both, or the order's value first. |
| 944040014 | A silent inverter was proved at the order's cap. A lifting would have put a voltage 0.09 pu over its limit. | It is proved at its `fallback_kw`. |
| 944000010 | After a lifting, a host without its lease left its own parking to the timer. | It releases that. |
| 944050063 | An untimed inverter passed through its cap on the way to a setpoint. | The value goes first. |
| 945050022, 946050152 | An untimed inverter's idle register passed for a tighter cap. An order from the disk was not used for one. | Only a control that is on counts. Without standbys the disk's order will do. |
| 944010046, 944010117, 944010155, 944040074, 944050074, 945010185, 945030042 | The record gave a register's value to the wrong writer, or took parking for a fall-back. | The checks. |

One guess was wrong. In 944050074 we blamed a bridge for restarting a lifted limit's timer before it lowered the limit. That was a real fault and is mended, but the seed still failed: its limit had merely run out one write after `WSet`.

Each round's seeds were new, and the first three were then used for the mends. The last was run again after the mends for sections, with the same failures.

| `sweep --orders`, failing of all | from 944000000 | 945000000 | 946000000 | 947000000 |
| --- | --- | --- | --- | --- |
| | 1 of 240 | 0 of 480 | 0 of 480 | 0 of 720 |
| `--caps --device-request-ms 20`, 10,000 on | 4 of 160 | 1 of 320 | 4 of 320 | 3 of 480 |
| `--failover --layout real`, 20,000 on | 0 of 80 | 0 of 160 | 0 of 160 | 0 of 240 |
| that with `--sites --curves --caps --device-request-ms 20`, 30,000 on | 1 of 80 | 1 of 160 | 0 of 80 | 0 of 120 |
| `--curves --caps --device-request-ms 20`, 40,000 on | 2 of 120 | 0 of 240 | 2 of 240 | 1 of 360 |
| `--untimed --caps --device-request-ms 20`, 50,000 on | 2 of 80 | 1 of 160 | 1 of 160 | 2 of 240 |

No cap lapsed in the last round, and two of its six failures come without orders too. [The known issues](../docs/known-issues.md#seeds-of-the-sweep) list what is open.
With `--poll-s 5`, 56 of 160 seeds from 946060000 apply a commit late, and none does without orders. That is not traced.

In 946040211, which needs no order, a switched-out bus's release stops after its first write, and is begun again 10.3 s later, just after the check's limit.
The likely cause is that the host's own reload interrupts it. The changed device then needs the lease to be confirmed, which the authority that is left from before a reload never is. So it waits for the second release. That is inferred from the times, and no mend has been tried.

## One function says what a device should hold

**Problem.** Parking was a setpoint of session 0. Readings were edited to hide it, orders overwrote the controller's goal, and two functions wrote. Each new driver or order met that disguise in another way.

**Choice.** `Wanted::of` computes it from the goal, the orders, shedding and the present steps. `Change::Park` parks, and `Change::Adjust` moves the real power and the fallback cap of a setpoint in force.
Drivers report what may be in force without having been confirmed. The lease, the marks and the lapse are as they were. No other design was built.

| `sweep --orders`, from seed 0 | failing before | after |
| --- | --- | --- |
| `--poll-s 5` | 11 of 40 | 0 |

**A wrong turn.** A battery's `WSet` with a revert value was first switched on like a limit, at its resting value. Two of 60 seeds showed that as a second setpoint, so its value goes first.
