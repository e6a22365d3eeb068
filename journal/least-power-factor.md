# A least power factor

An inverter that publishes `PFMinQ1` and `PFMinQ4` is solved and proved within the cone `-k₄ p ≤ q ≤ k₁ p`. The solver's answer and both bounds on the cost take the cone exactly.

## The problem

An inverter with 5 kW of sun and a least power factor of 0.85 was proved at 7 kvar, and gave 3.1. Its feeder was at 0.947 pu, and nothing said so. Published limits were a box and a circle, and a cone is neither.

## Options

Only the last was built. The others were rejected by reasoning, without figures.

| option | verdict |
| --- | --- |
| bound `q` by the cone at the full sun | wrong as soon as the inverter is curtailed, which is when it absorbs most |
| that, and round the setpoint into the cone before the vote | safe, but the solver counts on reactive power that the vote lacks, so every session that curtails fails |
| a box inside the cone: no absorbing, or no curtailing below half | always safe, but the cost is then proved against less than the device can do, and nothing says so |
| the cone itself | chosen |

The cone looked too deep for the time, and was not. It is convex, and a point can be beyond only one edge. So the best answer is either the old one, or the best along that edge, which the solver already had for a fixed power factor.

## The bounds on the cost

The first version moved the cone into the price, with a multiplier found by bisection. That is a valid bound for any multiplier, and on balanced feeders it is enough.

On an unbalanced feeder it was not. A curtailed three-phase inverter on the edge failed as unproved at each of the ratios 0.02, 0.05 and 0.1, where the same inverter with that ratio fixed was proved.
The term lends its curvature to the currents of its legs. With the cone in the price it could lend only the curvature of `q`, although the edge holds `q`.
My first guess was that the pairing of legs did not see that the device had no reactive power left. Mending that alone changed nothing.
Now the term is minimised exactly over the cone, among five candidates, and the edge counts as a limit that holds. That proves the ratio 0.05, which is the test.
With a fixed ratio of 0.2 that inverter is unproved anyway, and the cone shares that weakness.
