# A transfer left a line's margin behind

Found by a tester of the operator's tools.

**How it showed.** After a transfer, a cable with a margin of 20% was planned at 100.1% of its rating, and another line had the margin.

**Cause.** `limits.csv` gives a line's margin and prices under the bus that it feeds. `change` turned the line round, and left that file alone.

**Fix.** Those cells go with the line, and `switches.csv` keeps them while it is out of service. A tie that has none gets those of the first source, since an import gives every bus a row of its own.

**Cost.** `switches.csv` can gain three columns.

**Test.** `a_lines_margin_and_prices_go_with_it_and_come_back`.
