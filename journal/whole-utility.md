# A whole utility in 4 GB

**The problem.** For one region, of 120,000 buses and 1,000 hosts with standbys, `provision` took 2.1 GB and `change` 4.6. A utility has ten regions, and its operator's machine may have 4 GB.
A bus is in six bundles, its home's and five standbys'. `provision` held every new bundle, and `change` every old one too, with three readings of the network and each cell of its files as a string.

## What was built

The first step is the commit "Make, compare and write one host's share at a time, and hold a case's phases once".

- **A first pass outlines the old bundles.** A site that equals the case's becomes a reference to that. Each link's key is held once. What concerns the whole fleet is settled from the outlines: revisions, groups, moved devices and keys.
- **Then each host's share is made, compared and dropped.** Its old bundle is read again for that, and a third time if it is to be rewritten. So the rules that guard one host's past still see its whole bundle.
- `provision`, `rotate-keys` and `validate` drop each bundle as they go.
- **A case holds a bus's phases once,** and its many short lists have no spare room. `change` never has two networks in memory, and a row of text is one allocation.

The second is "Hold no text of the case, and each unchanged table once, while a change is planned", which is **only on the branch `wip/utility`.**
It keeps the checked files open in place of their text, shares a host's old and new `[devices]` if they are equal, and notes only the devices that a host gains or loses.

## Memory

The peak resident size in GB, one run each, with one session in the case and on one to six threads. The cases are from `generate --region`, the large one with `--buses 1200000 --trees 100`. All fleets have standbys. An empty cell was not measured.

| | region, before | first step | second | utility, first step | second |
| --- | --- | --- | --- | --- | --- |
| `generate` | 0.40 | 0.29 | | 2.58 | |
| `check` | | 0.23 | | 2.14 | |
| `provision` | 2.15 | 0.32 | 0.32 | 2.52 | |
| with a register | 2.31 | 0.38 | 0.38 | | 3.08 |
| `change` | 4.60 to 4.67 | 0.44 to 0.47 | 0.40 to 0.43 | 3.49 | |
| with a register | 4.96 to 4.98 | 0.55 to 0.58 | 0.48 to 0.50 | **4.72** | 3.76 |
| `validate` | | | | 0.13 | |
| `register --bundles` | | | | | 2.31 |
| `rotate-keys`, its first step | | | | | 0.83 |
| `relays` | | | | | 0.49 |
| `deliver` | | | | | 0.54 |
| `publish` | | | | | 2.95 |
| `status` | | | | | 0.21 |

No host answered the last three, so their figures lack the answers. The utility's changes of the first step were dry runs that removed a device. That of the second moved 348 buses to another tree, and wrote 12 bundles.
The parts of a step were not measured alone, except that `check` shows the case's.

**It costs time.** A change of a region took 20 to 29 core-seconds and takes 22 to 28, or 43 where it took 35 if it rewrites most bundles. With a register it took 24 to 36, and takes 29 to 39. The machine was loaded, so these are rough.
A utility's change takes 260 core-seconds, or 400 with a register. The profile is flat: allocating, and parsing JSON and TOML.

## The bundles are the same

The old program and each step's ran the same commands on a region, with the clock and the system's random bytes fixed by a preloaded library. After each command, all files had the same checksums, and the reports were the same.
The commands: `provision`, switching 348 buses out, feeding them from another tree, removing two devices of which one has no timer, adding one at another host, adding a host, and retiring it.
Without a register both steps of `--regroup` followed. With one, there were also a move that was refused as too early, and `provision --replaces`.

Two things can differ. A rotation draws one random key for each link, where it drew one for each end and used the first. And in the middle of a rotation, a host that is new to a link gets the step of the host with the lowest number, where a sort left that open.

## What was not built

- **Reading only the trees concerned.** `change` writes only the affected bundles, but reads them all twice. With no option it must find whatever was edited by hand, in the case or in a bundle. To skip a tree it would need stored digests of both, and would have to trust them with keys and revisions.
- **Bundles with hollow sites,** so that one pass would do. By the sizes of the types, six copies of a site without its wiring would still take about as much as the case.

## What still stands in the way

- **A change that alters every bus,** as a new import may, holds each old site once beside the new. That took 0.56 GB for a region against 0.40, and so an estimated 4.7 for a utility, or more with a register.
- **Each further session in the case** takes 8 MB a region, by `check` on 11 of them. So a utility with a register has room for about three.
- `provision --bench` and `--emulate` still hold all bundles.
- The case is over half of the rest. Each bus has about ten small matrices and lists on the heap.

## The planning studies

They are unchanged. From 3,000 balanced buses to 12,000, in one tree with two sessions at noon, `fallbacks` took 4.0 and 4.9 times the processor time in two runs, and `hosting` 5.5 and 6.5 times.
The time of `hosting` is in Clarabel, whose functions have much the same shares at both sizes. Whether it needs more iterations, or only misses the cache more, was not counted.
With made-up ratings it also copies the whole case for each trial of each tree, so that part grows with the square of the trees.
