# A session in doubt left no trace in the live view

Found by using the pages in a browser.

**How it showed.** It had no link to the runbook, and was forgotten with the next session.

**Cause.** Only a failed session was remembered.

**Fix.** So is one in doubt, unless it turns out to be applied.

**Cost.** None.

**Test.** `a_session_in_doubt_is_remembered_unless_it_turns_out_to_be_applied`.
