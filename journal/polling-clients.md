# Devices that poll

An IEEE 2030.5 client cannot be written to. It fetches its *controls*, often only once a minute, and reports what it has done with them.
The changeover stays as it is. A write only publishes a control, and the supervisor waits for the client's report without blocking a vote.

## The problem

Three promises meet here. A setpoint must stay until the commit (3), the neighbours must wait until it is gone (2), and they should apply within 60 s.
The client learns of the commit up to one poll later. So with a poll of 60 s, no design has all three, and the last is the one that may give way.

| option | |
| --- | --- |
| let a request to the driver wait for the client | A device has one request at a time, so a forecast's probe would queue behind a renewal, and the whole tree would wait for one client. |
| end each control just before the next session is due | Nobody waits, but a failed session drops the setpoint, against promise 3. |
| count a client with a control as lingering | Its bus and the neighbours would be buffers in every second session. |
| give it a limit that belongs to no session, and prove the range below that | That is an envelope. The solver cannot choose the end of a range, and on an unbalanced feeder its corners prove nothing. |
| **publish at once, and confirm when the client reports** | Chosen. No vote waits, and only the adjacent buses apply late, by one poll at most. |

## The design

**A control is the revert timer.** It starts now and lasts for the claim's seconds, as in a SunSpec device. So all that waits out a silent device is unchanged: lapsing, lingering, buffers, moves and removals.
The price is that a fleet has one `revert_s`, which must be about three polls.

**A control cannot be edited, so a renewal is a new one that supersedes it.** Controls that follow each other end to start were the first guess. But py20305 ends one and starts
the next on two timers, and goes to the default control if the end comes first.

**A client keeps no claim.** So a former holder cannot see that it has a successor, and it must not hold over. It closes its port instead, which also sends the client to the standby.

**A successor cannot read what the client holds,** and we do not rely on a client to drop a control that has vanished from the list. So for one timer's length after a start, the server takes the client to hold something.
A release in that time publishes a *cover*: a control with the fallback's values, which supersedes whatever is there. The release is confirmed when the client has started it.
Waiting the timer out would be simpler, but would cost each takeover and restart a session at that bus and its neighbours.

**A client that is too slow is left out,** by the rule for a Modbus device that answers too slowly. It still gets its default control, and an operator's caps.
