# A lone host lost its cap with its disk

Found by fault tests of [the keeping of orders](../keeping-orders.md).

**How it showed.** A host with no neighbour on another host lost its disk under a cap. It took the cap out of the inverter within 30 s, and the next `publish` raised it to full power.
So did a host that could not open its deposit, and its neighbours then dropped that.

**Cause.** Such a host cannot tell an empty disk from a first start, and took the cap that it found for a leftover. `publish` had the log of orders beside it, and did not read it.

**Fix.** There are two parts.

- The host loosens nothing until it knows. A device's record has the cap to which it reverts. If the first reading shows a tighter one than the record, the case and the orders explain, the device counts as out of reach and gets no write. So does one in a section that is switched out. That ends [with an order that explains the cap, or a lifting](a-courier-ended-a-cap-that-its-log-lacked.md). Pieces of a deposit that cannot be opened stay with their keepers until then, so the next process has the same doubt.
- `publish` and the service post each host its orders just before each attempt at its forecast.

**Failed attempt.** 70efc7f7 ran the courier before the forecast was issued. One silent host then held up every forecast by 2 s, a host that started meanwhile could get the forecast first, and the cap was gone long before either.

**A wrong guess.** At first a host had no doubt once its neighbours had granted its lease, and none with standbys. A neighbour that had lost its disk too, had been down for the order, or ran 0.3.0, returned nothing, and the cap was lifted. With standbys, the doubt now ends for a device that the book has any entry for: a standby without the lease caps it, and leaves no record.

**Set aside, and not built.** Making an order of the cap that is found: a raised `fallback_kw` looks the same, and nothing could match it with the true order. Giving such a host no lease: it would fail its tree's sessions, and a first start looks the same.

**Still open.** A device without revert values keeps no trace of the order, and neither does a hand-back. With forecasts from a client of one's own, nothing on the network then knows of it. [The confirmation says so](an-order-was-confirmed-with-one-copy.md).

**Cost.** Once there has been an order, one more request to each host with each forecast. If `fallback_kw` is raised while a host loses its disk, the device is left out until what was found is lifted.

**Tests.** `a_host_that_cannot_get_its_orders_back_loosens_no_cap_until_it_is_told`, `a_cap_outlasts_the_loss_of_every_disk` and `a_host_without_any_neighbour_keeps_a_cap_that_it_finds_and_gets_its_orders_with_the_next_forecast`. For what is open, `known_issue_a_host_without_any_neighbour_loses_a_cap_that_its_device_does_not_keep`.
