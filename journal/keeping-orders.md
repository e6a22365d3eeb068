# Keeping orders

A shard's book only grows, and every host that can run the shard merges every other's. Each host deposits its own book with the hosts that grant its lease, and gets no lease before it has that back.
The courier sends each host what it lacks, and the command succeeds only if each covered device shows the order.

## The problem

Fault tests on real processes lost [orders](orders.md) in some twenty ways. The book was cut in three places by three rules, host and courier each kept only 32 ended orders, and a standby passed on only what its own process had from the operator.
The command counted the devices that hosts listed, so one that nobody listed counted as done.

## The choices

Only the chosen options were built, so the others have no numbers.

### A host with an old or empty disk

| option | why, or why not |
| --- | --- |
| forecasts name the orders in force | An old disk frees the inverter within 15 s, before any forecast. A client of one's own would omit the field. |
| never loosen a cap that is found in a device | Batteries and model 123 keep none, and a lifting that was missed would hold for good. |
| the new holder waits until each candidate has said all | A candidate with nothing to say needs a message for that, and one of 0.3.0 a timeout. It does nothing without standbys. |
| neighbours keep the book in the clear | A neighbour could then cap or free another host's devices, and would learn their numbers. |
| **neighbours keep it sealed, and grant no lease until it is back** | chosen. Both a vote and a write already need the lease, so there is no new wait and no timeout. A fleet that has never had an order sends nothing new. |

A deposit is a set of pieces, known by their tags. Adding before dropping leaves a whole book with the keeper at every moment, so it needs no versions, and an owner cannot drop what it has not read.
Witnesses of 0.3.0 make no handshake for fragments. That tells the releases apart: a process that answers a request for a key without making one takes no deposit, and is not waited for.

A host with no other host in any of its trees has nobody to deposit with. Its first start and its start with an empty disk are then the same run, until the broker, the service or the operator speaks. So it [loosens no cap that it finds](bugs/a-lone-host-lost-its-cap-at-the-next-session.md) until an order explains it or [it is lifted](bugs/a-courier-ended-a-cap-that-its-log-lacked.md).

### What is kept of an ended order

| option | why, or why not |
| --- | --- |
| its number, with the scope of the whole fleet | Every host gets each lifting. A cap that a host never knew makes it repeat its hand-backs, so any lifting would have wiped an owner's limit anywhere. |
| all of it | Ninety orders for a subtree of 3,800 buses would fill a copy. |
| its scope if that is short, and otherwise a wider one | Built first. [It wiped owners' limits in other shards](bugs/a-lifting-wiped-an-owners-limit.md). |
| **what it covered of the shard if that is short, and otherwise the whole shard** | chosen. |

An expiry is not final, since the clock may be wrong. The courier turns it into a lifting only where its clock and the host's agree.
Memory needs a bound against a faulty host, so a shard keeps 8,192 liftings. The courier lifts any older order again as soon as a host reports it.

### A subtree that grows onto other hosts

The roster tells nothing of the lines, and a further file would be one more thing for a publisher to lack. So each host reports how far the subtree has grown in its own buses, and the courier passes those to the hosts that they feed. That takes a second for each border.

### A new fleet's log

One log for both fleets would let a trial fleet's orders reach the live one for good. The new folder gets a copy and a hard link that is only read, and drops the link once every new node has answered.

## How it is checked

- `in_every_history_of_three_books_a_device_ends_under_just_the_log_s_orders` visits every state of three real books and a log, under two orders, their liftings, a switch and a disk that is put back. The courier's rule is modelled there, and has tests of its own.
- `hosts::order_books` runs whole hosts, and draws orders, liftings, power cuts and old disks. `ORDER_SEEDS` sets how many seeds.
- `order_delivery` runs the commands against real nodes.

## Wrong guesses

The first test of a power cut passed on the unmended code. The home had lost the order, but kept the battery's parking up as a setpoint that it had found. Only the next session freed it.
