# Reading and writing a case changed its names

Found by tests of cases as spreadsheets save them.

**How it showed.** `00417` and `0417` both became `417`, and a meter's number of 18 digits was rounded.

**Cause.** pandas guessed the type of every column, and which words mean a missing value.

**Fix.** Only quantities are left to pandas. Any other column is text, unless its numbers would be written back just the same. Only an empty cell is missing. Bytes that are not UTF-8 are kept.

**Cost.** A user's own column with cells such as `1.50` is text, unless its name ends in a unit.

**Test.** `test_a_case_as_a_spreadsheet_saves_it_keeps_every_cell`.
