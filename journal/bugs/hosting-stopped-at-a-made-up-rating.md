# `hosting` stopped at a made-up rating

**Found.** By comparing the study with pandapower. It gave 856 kVA for a feeder that carries 11,000.

**Cause.** The import rates an unrated reactance just above what the present devices can draw. The study grew the plants, and not that rating.

**Fix.** A case knows which ratings are still the made-up ones, and each trial multiplies those by its factor. Dropping them instead would make the relaxation inexact again.

**Cost.** A copy of the case for each trial, if it has such a rating.

**Test.** `a_made_up_rating_grows_with_the_plants_and_a_real_one_does_not`.
