# A kill left a device with half a setpoint

Found by the outside audit.

D9, P7, K23 and X4.

**How it showed.** A host died between two writes. A battery gave its real power without its reactive power for 29 s, 0.0194 pu over the limit. A renewal had the same gap.

**Cause.** The two switches were separate writes, with real power first.

**Fix.** One write from `WSetEna` to `VarSetEna` switches both on, or both off. That span has read-only points, so the driver first tries it with both off, and remembers whether it was taken.
Otherwise, and for curves, reactive power begins first and ends last. A renewal stays two writes, reactive power first: one that carried `WSet` could bring back an old value if it landed late.

**Left over.** A device that refuses the span, has a curve, or is caught in a renewal can hold its reactive power while its real power is under local control. That is unproved, like any changeover.

**Why no fix is possible for a curve or a refused span.** A curve is in another model than real power, and is adopted some time after its write. So in both cases no one write changes both. Take the write after which the first of the two
is in force, or has the later deadline. In one run the next write arrives, and in another the cable is pulled just before it. The node cannot tell them apart when it sends the first, must send it in one run for any setpoint
to be applied, and must not in the other. Sending both at once does not help, since a gateway carries them out one by one. It can only choose which half is left.

**A renewal in one write was tried, and undone.** The span holds `WSet` and the timer's mark, and Modbus has no write that skips registers. A renewal that landed after the next session then put the old real power in force beside the new reactive power,
where the two switches change nothing. That trades at most 7.5 s of one session's half, after its node has died, for a breach of promise 2 by any of the renewals that are made every 7.5 s, even without the lease.

**Tests.** `no_write_leaves_real_power_without_its_reactive_power`, `reactive_power_is_renewed_first` and `a_renewal_that_lands_late_brings_no_old_value_back`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.

## Halves that a live host left alone

In `gale 8461712 tca` the audit saw reactive power alone for 4.6 s. Its record is lost, so we do not know which of these ways that was. We ran the supervisor and the driver together against registers with two timers (`driver/halves.rs`), at 0.1 s a write.

| way | the half lasted | now |
| --- | --- | --- |
| A restarted host renews just as the timers run out. Reactive power gets a whole new timer, and the check before the second write finds real power gone | 29 s | under 0.35 s |
| The lease ends between the two switches of a release or a setpoint | 24.6 s | under 0.35 s |
| A successor finds a half, and has no order that would complete it | 28.1 s | until it has its lease |
| The host dies or loses the device between the two writes of a renewal, and stays away | one interval of renewals | **the same** |

In the first three the host saw the half and left it to its timer, since anything that it did not expect needs the lease. It now remembers its own unfinished request. While the device has that claim and that reactive power, it may release the half with the right of a renewal.

Letting *any* host without a lease release a half was not built. A second copy would then break into the holder's changeover, which with a curve passes through that state.

One lost write of both switches also counted as a refusal, so that the device got two writes for as long as its node ran. Silence now counts so only if it has never taken one.

The last way stays. With writes of one switch, the argument above holds for it, and the write of both still carries a value. So the audit can still find X4.

## A renewal in one burst

Found again by tests on real processes: a kill after the first write of a renewal left a battery with its reactive power alone for 7 s, 2.9 tolerances beyond a voltage limit.

Modbus TCP lets a client send a request before the last is answered. So all the switches of a renewal can go out in one segment, with no value among them, and no kill can fall between two.

**That cannot be done everywhere.** A woken machine may make one late write, and the check between two writes is what stops the second. To stop it takes a look at the device after the first write, and to outlast a kill takes that nothing is waited for then.
Only the other end can give both, by closing an idle connection, so that no late write lands at all. Gateways are tested for that already. One that passes is now also sent four reads at once, after a visit, and gets bursts if it answers them all.

The host was killed as the first write landed:

| the gateway | before | now |
| --- | --- | --- |
| closes idle connections, and carries out what it has received | 7.3 s | **no half** |
| closes them, and drops its queue with the connection | 7.4 s | 7.3 s. The window is one request, and was two |
| keeps them open | 6.8 s | not changed |

The test for idle connections needs 6 s without a visit, and the first tries are often interrupted. Bursts had not begun 80 s after a start, and had at 140 s. A gateway that fails one is tried again after an hour.
The same burst closes [the gap at an order's cap](an-inverter-escaped-its-cap-as-its-timers-ran-out.md). The two switches of a new setpoint stay apart where no one write takes both, since a refusal of the first would leave real power alone.

**Set aside.** Renewing every second would shorten the half to that, at over seven times the writes. Proving each half would keep room for it at every device, in every session.

**Test.** `a_renewal_is_one_burst_only_where_that_is_answered_and_cannot_come_late`.
