# With a broker, a failing disk stopped all later forecasts

Found by the review of 0.2.0's storage.

S12.

**Seen.** The node took one forecast and no more, so later sessions were neither recorded nor reported, and `broker_problem` stayed empty.

**Cause.** The loop that reads the connection waited for the disk before it sent the receipt.

**Fix.** Only the receipt waits, in one of eight tasks. A forecast that finds them all waiting is taken without a receipt, and the publisher asks again.
In the same loop, a subscription that finds no room is now a failed connection and not a panic.

**Test.** `a_full_disk_holds_up_the_receipts_but_not_the_brokers_later_forecasts`.
