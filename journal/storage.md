# Where a node keeps its state

A vote is passed on only once it is durable, so a sync lies on each of the 225 hops from the farthest bus to the centre.
A process may hold one bus or thousands, and 12,000 processes must fit under a limit of 32,768 threads. That leaves the
store one thread, and rules out stores that run background threads of their own.

## SQLite or redb

Commits of 200-byte records to random keys, 2,000 each, on ext4 in a virtual machine:

| buses, records a commit | SQLite (write-ahead log), p50 / p99 | redb, p50 / p99 |
| --- | --- | --- |
| 1, 1 | 103 / 250 µs | 162 / 312 µs |
| 375, 1 | 110 / 383 µs | 178 / 472 µs |
| 375, 50 | 452 / 2,538 µs | 820 / 1,169 µs |

Speed did not decide it; damage did. We overwrote twenty random 512-byte stretches of each file, and then opened and
checked it, 300 times. SQLite gave an error every time. redb gave 298 errors and 2 panics. A panic stops the node, and
would do so at every start, so a damaged disk would keep a whole tree from committing until someone came. The price of
SQLite is a C compiler, and most of a minute in the first build.

SQLite does not checksum content, and silently drops a damaged end of its log. Neither matters here: each record
carries its own checksum, and a controller must cope with an old disk anyway.

## Group commit

The store's thread commits whatever has queued up during the last sync. There is no timer: an idle disk adds nothing
to a vote but its own sync, and a busy one makes the groups larger. While a disk refuses, a newer record replaces an
older one for the same slot, so the backlog is bounded by the slots.

## Append, do not update

The first table was keyed by bus and slot (`d76e577`, replaced in `4025322`). The benchmark above had made that look
fine, since it ran alone. With 32 processes on one disk it was the whole bottleneck on `lan`:

- The same run took 0.9 to 1.3 s a warm session with its folders in memory, and 8 to 9 s on a disk that others used too.
- Two sessions saved 730,000 records of about 135 bytes, which is 100 MB. The nodes wrote 6,000 MB.

Each record of a group belongs to another bus, so each dirtied a page of its own, which was written to the log and then
again to the main file. Now records are added to the end of the table, where a group shares its pages. A slot's last
row counts, and one `DELETE` sweeps out the others whenever the table has doubled.

| reference case, `lan`, 32 processes | keyed | appended |
| --- | --- | --- |
| written in two sessions | 7,386 MB | 1,013 MB |
| warm sessions, quiet machine | 3.8 to 4.6 s | 0.57 to 0.78 s |
| cold session | 9.0 s | 1.4 s |
| time spent committing, all nodes, four sessions | 643 s | 68 s |

The files do not grow with the sessions. Over 200,000 commits to 64 slots the main file stayed at 217 kB, and the log at
717 kB or less.

## Not pursued

- `fdatasync` in place of `fsync`: no difference that we could measure with 1,000 processes syncing at once.
- Writing the log out to its full length beforehand: that halves the kernel's time for a sync (about 48 against 95 µs),
  which is under 3% of a run with 12,000 processes.

## A bug that only a full disk showed

A test that takes the room away from a running node found that the store coped and the process died all the same. The
logging library reports a failed write by printing to standard error, which was the very file that had failed, and that
panics. The report is now switched off.

## A test of power loss

With `PRAGMA synchronous = OFF` every test still passed. They all kill processes, and the kernel keeps what a killed process
wrote. The simulator does lose unsynced writes, but its disk is a model and not this store.

| way to lose writes | |
| --- | --- |
| a device-mapper target, or a FUSE file system | needs privileges that a test run may not have |
| a preloaded library that intercepts `fsync` | needs a second compiled artefact, and a child process |
| **a layer under SQLite (a VFS), inside the test** | needs some 50 lines of `unsafe`, in the test alone |

The layer keeps a copy of each file as it was at its last sync. After every receipt the test opens those copies, and demands
the confirmed records. It also opens what a power loss just *before* each sync could leave, with each unsynced sector kept or
lost at random. It fails with `synchronous = OFF`, and also with `NORMAL`, which is the setting that one might be tempted by.
It does not model the loss of a directory entry, or a disk that lies about syncing.
