# The live view without tokens made up faults

Found by using the pages in a browser.

**How it showed.** A healthy fleet had 0% served, 0 links down, and wrong neighbours on every host.

**Cause.** A node withholds its links and setpoints from a reader without a token, and the view took them to be empty.

**Fix.** Those figures are shown as unknown, and each such host's problem is its token.

**Cost.** None.

**Test.** `test_a_view_without_tokens_says_so_and_makes_up_no_fault`.
