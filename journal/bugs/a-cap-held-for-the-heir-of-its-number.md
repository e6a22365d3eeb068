# A cap also held for the device that took its number

Found by a test of [the fix for renumbered inverters](a-renumbered-inverter-left-a-cap-that-no-log-had.md), on real processes.

**How it showed.** Two inverters swapped their numbers under a cap for one, by a `change` that could ask no host. Both were then capped.

**Cause.** An order gained the new number and kept the former, since a book only grows.

**Fix.** Each host notes the serial number of each device as an order comes to name it, and saves that with the book. A number no longer counts there once the order has followed its device elsewhere, and the settings give it to a device that the order never meant. A replacement stays under the order.

**Set aside, and not built.** Taking the number out of the book. A standby that still has the former bundle would get that copy, and free the right device. Going by the devices' records at each reload: they keep the former serial numbers while a device is silent, so a second reload would swap the cap back.

**What is left.** A host that first hears of both numbers together caps both devices. That is a standby which gets the copy before its bundle, or a host with an empty disk.

**Cost.** A serial number on the disk for each device that an order names.

**Test.** `a_cap_stays_with_its_inverter_alone_through_a_change_that_asks_no_host`.
