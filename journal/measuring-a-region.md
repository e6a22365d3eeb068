# Measuring a region

The test bench could not measure a fleet as it stands in the field. This entry says what was added so that it can.

## The real layout
Every link was slow, also between two buses of one process. `--layout real` makes a datagram instant and lossless if it stays on its
machine. That is decided for each datagram and not for each link, since after a takeover a standby may run both ends of a link between
two shards. Faults that are aimed at a bus's links still hit those inside a machine.
