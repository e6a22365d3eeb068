# What the mends had cost

The mends since release 0.4.0 brought one new wrong answer, made another commoner, and weakened four sentences of the guarantees.
The two wrong answers are mended. Two of the sentences are won back where the device allows it, and no design can win the rest.

## A new fleet
[A dark site's range](what-a-dark-site-holds.md) was narrow if the session had the number 1. A client that had lost its own state counts from 1 too.

| evidence | verdict |
| --- | --- |
| The publisher's memory is empty | It is empty in just the case that we must tell apart. Not built |
| The session is issued soon after `provision` | That bounds the time, and shows nothing about commits within it. Not built |
| A mark in the forecast's edition, which travels everywhere already | A host of 0.4.0 would hash it otherwise, or the mark would be a convention in a user's token. Not built |
| **A file that `provision --first-fleet` writes, and the first publisher removes** | Chosen. A lost folder loses the word, which is the safe side. It is one field of the forecast, and neighbours pass it on during that session only |

The number must still be 1, since another client may have been at work. A first forecast that surely reached no host gives the word back.
It also ends the older case, in which every disk was lost within 45 s. What is left takes a copy of the file, made before the first session and restored with all the other losses.

## The four sentences
Each device has its own connection, and Modbus has no transaction. So a change passes through states that are neither the old commit nor the new, and a design only chooses which.

**One new power beside an old one.** A device that takes no write over both powers now gets them in one burst, if its gateway takes renewals so. A kill cannot fall within that.
Any other has two registers and two writes. Release 0.4.0 passed through two halves, each with reactive power alone, and through local control, which put a line 47% over its rating with no fault.
A change in place has one half, and each of its powers is one that a commit has proved. Releasing such devices again would restore the sentence, and bring that overload back in every session.

**Two devices of one bus in different sessions.** Of two devices, one changes first. The other then holds either the old setpoint or none, and with none its power drops.
The first lies between the bus's old and new powers, which is all that promise 2 has ever said of a bridge. Adjacent buses hold nothing meanwhile. Only a device that takes a time of effect could avoid both.

**A woken machine that moves a tap.** Without standbys a commit's steps go on for 60 s without the lease, since [a stopped neighbour](one-fault.md#regulators-behind-a-commit) otherwise leaves the regulators behind.
A host whose neighbour has died and one that was paused, replaced and cut off hear the same silence. Only the equipment can tell them apart.
A successor's mark in any other device stopped the steps already. Now a broken connection does too: the stepper is read every 2 s or less until its order is met, so a gateway that closes idle connections shows a pause.
That leaves such a gateway with the one step that was in hand. With any other, and no marked device, the two runs are the same, and we prefer the one that takes a single fault.

**A cut write that is finished without the lease.** A setpoint takes up to 5 s of writes, and so does the lease, which can end between any two. The fallback cap must be lifted last, or the inverter runs free before its setpoint.

| once both powers are in force | then |
| --- | --- |
| leave it, as 0.4.0 did | It stands under its fallback cap with the commit's reactive power, and falls back after 28 s. One fault breaks promise 3 |
| release it | The same, at once |
| finish it | It has what the commit has proved |

Finishing writes the switch of the limit, which each renewal writes too, on the same evidence. A successor waits that out in either case, so no promise rests on the difference.

## A false `failed`
A wiped host whose clock was 95 s behind booted while the other host's buses were switched out. It stamped its boot before a session that it had committed.
As the tree was joined, the stamp and the new tree came over one lane, and the clocks over another. In 3 of 300 seeds of the kept case, the stamp won, and buses reported `failed`.

| design | verdict |
| --- | --- |
| A wiped bus's stamp names its tree, until a second clock has vouched for it | Seeds 74 and 136 still failed. Their disks were damaged and not empty, so the bus had older votes, and counted as sound. Its byte also moved the timing of every test on slow links |
| In a changed network, a lone clock with no survivor vouches for nothing to others, whatever the disk | Seeds 41, 152 and 213 still failed. The bus had proved to itself, while parted, that it had not voted. Its new neighbours then told it the session's age, which kept that proof from being withdrawn |
| The same, and a session that it has had in another tree is never ruled out by its stamp | Chosen. It changes no message, so it also protects a neighbour of 0.4.0. Such a bus reports doubt where it reported a true failure. None of the seeds 0 to 1,499 fails |

## A stopped clock that no link shows
Its test passed with its 100 seeds, and failed with 3 of the next 300. We had [put that down](two-runs.md#what-the-last-row-leaves-open) to stamps that are moved without need.
But a neighbour that has found a forecast newer than its boot bounds that boot for good, and here it had one. It only looked at its newest forecast, so the bound depended on whether the next came before the clocks were compared.
It now looks at all that are open. That also mends the case of seed 671002233, which failed with 18 of 40 seeds and now with none. The round in the message was not built, and the cases without any such forecast stay open.

## A curve after a lifting
In seed 9950000087 a cap held an inverter at 1 kW of 3.7, so its voltage fell and its curve stopped absorbing. At the lifting its real power was back in a second, and its reactive power took 20.
The 17 s that the check found were the tail of that. The plant ends a changeover 60 s after its order, which cut the excursion in two, and only the first part began under the cap.
The check now gives a curve its 60 s after a lifting too. The peak was the real harm:

| an inverter with a curve comes back | peak, if it measures its voltage | if not |
| --- | --- | --- |
| at once | 0.055 pu | 0.055 pu |
| as if it had shed that far | 0.032 pu | 0.043 pu, and 31 s outside in place of 30 |

A flat curve under the cap would end the lag, but would go on absorbing at a low voltage. It was not built.
The 0.032 pu are another bug. This inverter's rating moves its voltage by 0.41 pu, and shedding is tuned for 0.15, so it swings every 6.5 s for as long as the sun lasts.
Its gain could follow the last step's effect on the voltage. That was not built, since clouds would disturb the estimate, and it needs the runs of [the weather](weather.md).

## Removals, first tables and the history
- **A removed inverter** must be handed back first, as an `untimed` one. Its host could do that at the reload, but not after a restart, when its address is gone. And a device that is only being moved should keep its cap.
- **A first table** is judged by the nodes too. Release 0.4.0 refuses unknown fields, so only a newly provisioned fleet has the list in its bundles. `publish` sends rows of 0 for what it was allowed to lack, which needs no new field.
- **A lost history** is told from a new host's by when `publish` first reached that. Naming every young file would make each fleet's first day exit with 1.
- **A renumbering** is noted beside the roster, and rows are read through that. A serial number in each row would have changed the account's columns, and every stored row lacks one.
  A host gets its bundle later than it is written, so the row's bus decides where it can.

## Not mended
- **Swapped addresses without serial numbers.** Two like devices that are swapped give the same answers as two that are not, so only the operator can supply the evidence, and the register demands it.
  Refusing a hand-written table without it would stop every such fleet at its upgrade. Nameplates could show a swap of unlike devices on one host, which was not built.
- **A replaced inverter that does not answer** looks just like the old one with a broken cable. Any time of trust has this bug, and none would make a fallback cap useless to the proof.
  Trusting a lone silent device for one period, and a dark site's for three, would spare the [exposed limits](what-a-dark-site-holds.md#two-fixes-that-were-weighed-and-not-taken). It only shortens the time, and `verify` would have to allow wider ranges, so it was not built.
- **A cap in [one register](one-fault.md#a-cap-in-a-device-with-one-register).** `WMax` of model 121 is a second register without a timer. But it scales every step of the setpoint, installers are told to keep their own limit there, and these models have no place for a receipt. Not built.
- **A displaced limit without a receipt, and a client's old ratings,** could go into the neighbours' copy of the orders. The driver would then have to wait for that copy before its first write. Not built.
