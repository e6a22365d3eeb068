# When wasting power pays

On an unbalanced feeder whose losses earn money, the cost is often not proved. Three attempts at a bound failed, so this is open, and `check` warns of such sessions.

## The problem

`generate --unbalanced --buses 600 --depth 30 --start 12 --sessions 6 --seed 77 --loss-price 0 --with negprice` applies its three sessions with a positive price, and none of the three at -3 to -9.
The losses' term `price · R |I|²` is then concave, and only the devices' curvature holds it up. That is their cost of reactive power, about 2 for each MVA of rating, and a feeder's `price · R` is of the same size.
Every bus finds a form, and the elimination fails at the source.

Six more trees of 600 and 1,000 buses at noon, with no loss price, settled and then voted once:

| energy price | cost proved |
| --- | --- |
| 50 | 5 of 6 |
| 5 | 5 of 6 |
| -10 | 2 of 6 |

## What failed

| attempt | result |
| --- | --- |
| Devices lend more curvature, and the bound pays for it | No bound up to 400 times the usual. At 800 times there is one, 61% and 84% too low. |
| Legs give up more or less curvature in their voltages, from a quarter to 25 times the least | No bound. |
| All multipliers are scaled down, and each device lends about its best response to the lower prices | No bound at a negative price, even at a tenth. At a price of 3, scaling by 0.8 turned no bound into a gap of 0.03%. But of the six failures in the table it mended none, and at a price of 50 it costs 1.8 to 4%. Not kept. |

## What might work

- A device's real power is usually held by a bound, and so has much more curvature than its reactive power. A Hermitian form can use only the lesser. A real symmetric form could use both, but has 91 numbers for 49, which do not fit a vote.
- A proved upper bound on each line's current at any point that costs less than the commit would let a secant replace the concave term. That takes a further crossing.
