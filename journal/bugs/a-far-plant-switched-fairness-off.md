# One far plant switched fairness off for its street

Found by running a street under `proportional` on real processes.

**How it showed.** Beside a plant on a long spur, six others lost from 0 to 55% of their sun, against 9 to 27% without it.

**Cause.** Each plant was compared only with the worst one below each bus, and had too little effect to give way for that.

**Fix.** Each bus keeps the worst plant for each doubling of the resistance. A plant is also compared with the worst that it can give way for.

**Tests.** `fairness::a_plant_on_a_long_spur_does_not_end_the_sharing_among_the_others`.
