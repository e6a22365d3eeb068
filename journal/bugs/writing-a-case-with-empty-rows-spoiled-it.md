# Writing a case with empty rows spoiled it

Found by tests of cases as spreadsheets save them.

**How it showed.** An empty row above the header became the header. One at the end rounded a bus number of 18 digits.

**Cause.** The command's reader checked the files, and pandas then read them by rules of its own. `OpenDssPlant` had a third reader, which failed on a byte-order mark.

**Fix.** All take their cells from the command's reader.

**Cost.** Each file passes through that reader once more.

**Test.** `test_a_case_as_a_spreadsheet_saves_it_keeps_every_cell`.
