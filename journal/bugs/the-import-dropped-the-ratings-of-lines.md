# The import dropped the ratings of lines

Found by a reading of the manual against the promises.

**How it showed.** By default `from_opendss` rated no line, even one with `normamps=60`. So a proved commit could overload it.

**Cause.** OpenDSS gives 400 A to a line that has no rating, and the import did not tell those from the others.

**Fix.** The default, `"stated"`, keeps each rating that is not 400 A, and each 400 A that the line, its code or its wire was given. A note names the lines that are left without a limit.

**Other ways.** Asking whether the line's `normamps` was set fails, since a line code sets it, to the default if need be. The order in which the properties were set tells all cases apart but the open one.

**Cost.** A circuit whose lines are overloaded has no feasible session until they are relieved. One with a rated neutral needs `accept=["neutrals"]`.

One case is open. A line that follows an unrated code with exactly `normamps=400 emergamps=600` looks to us just like one that does not. It gets the note, and no limit.

**Test.** `test_a_line_has_the_rating_that_the_file_states`. The open case is expected to fail there.
