# The size of the core

`crates/core` was to end this release smaller than the 35,800 lines that it began with. It is half as large again. A search for dead code and
repeats took five lines out of it. So the growth is in mechanisms that are in use, and only dropping or merging those can undo it.

## Lines

These are lines of Rust, with comments and blank lines. Tests are the `tests` and `examples` folders, files whose names end in `tests.rs`, and
all that follows the start of a file's inline test module. The aim counted all of `src`.

| | `f51b563a` | `576b9e95`, before the search | with its changes |
| --- | ---: | ---: | ---: |
| `agreement` | 4,841 | 5,246 | 5,246 |
| `certificate` | 5,548 | 6,509 | 6,509 |
| `controller` | 6,843 | 8,524 | 8,524 |
| `csip` | 0 | 2,422 | 2,422 |
| `failover` | 2,595 | 3,591 | 3,591 |
| `host` | 3,081 | 4,465 | 4,460 |
| `link` | 1,866 | 2,610 | 2,610 |
| `model` | 2,453 | 3,750 | 3,750 |
| `solver` | 4,639 | 6,510 | 6,510 |
| `sunspec` | 0 | 3,769 | 3,769 |
| `supervisor` | 2,128 | 3,854 | 3,854 |
| **source** | 33,994 | 51,250 | 51,245 |
| tests in `src` | 1,818 | 2,607 | 2,607 |
| **all of `src`** | 35,812 | 53,857 | 53,852 |
| tests outside `src` | 11,133 | 15,195 | 15,194 |

The two new crates are about a third of the growth. `sunspec` [came from the daemon](sunspec-without-sockets.md), where it had 2,794 lines.

## Dead code

The compiler reports no unused `pub` item of a library. We tried two searches.

| search | found |
| --- | --- |
| count each public name, and each dependency's, in the text | `Case::with_rule` and four dependencies. It is blind to a name that two items share |
| in a copy, mark 3,594 public functions and constants `#[deprecated]`, each with its own note, and count the warnings of `cargo check --workspace --all-targets` | also `Host::holder`. It resolves names as the compiler does, and took four minutes. It misses uses inside `clap`'s attributes |

All six are deleted. Fields and variants had only the first search. The rest that only tests use is what they build their cases from, or
look through: `Site::new`, `Fingerprint::of_trees`, `Link::wire_version`, and the plant's defects and sensors.

## Repeats

A search for runs of six lines found 335 pairs. We expected a long list of work, but 305 match only in shape, and those at the top of the list are mostly declarations.
A second search compared the bodies of all functions, by their runs of four tokens.

Six tests now share two set-ups, and two queries of `provision` share one filter. These stay:

| repeat | why |
| --- | --- |
| the two certificate verifiers in `csip/tls.rs` | two traits of rustls demand the same three methods, and the signature's check is one function already |
| `polling.rs` and `by_hand.rs` in `sim` | they share only a list of parameters |
| `infeasible_reports`, balanced and unbalanced | five lines over fields of two types. A shared function would need five parameters |
| the `match` on a link's end, in most methods of `Link` | each gives its own answer for a direct link |
| the registers of a test device, in the tests of `sunspec` and of `node` | a real repeat of about 30 lines, and not yet mended |

## Files

In `node`, `forecast/mod.rs` had 530 lines and `bundle/mod.rs` 517. The rows of a forecast and the contents of `sites.json` now have files of their own.

These have grown too, and are not split, since their behaviour was being worked on: `supervisor/src/device.rs` (722 lines to 921),
`failover/src/host.rs` (569 to 653), `record/src/verify/session.rs` (544 to 600) and `sim/src/machine/mod.rs` (375 to 583).

## A clock's jump still has several detectors

| where | what it looks for | threshold |
| --- | --- | --- |
| `Now::shows_pause_since`, for the host and for the driver's last check before a write | a pause | 0.5 s |
| `host/src/clocks.rs` | a step to pass to the buses inside blocks | 0.25 s |
| `failover/src/wall_clock.rs` and `controller/src/tree_wide/clock.rs` | a step of the wall clock | 1 s |
| `controller/src/controller/intake.rs` | a leap of the monotonic clock | 9 s |
| `link/src/delays.rs` | a jump against the neighbour's clock | 1 s |

All but the last take their thresholds from `model/src/timings.rs`. The link's cannot move to the host, since it also sees a machine whose two
clocks stood still together. The others compare readings that are taken at different times, so one detector would change when a jump is noticed.
That is a change of behaviour, which needs long sweeps. It was not tried.
