# A woken machine showed a commit as failed

Who found it was not recorded: the documents of 0.2.0 already had it.

X22, and half of K46.

**How it showed.** For up to 5 s, a machine that woke from a pause could show a session as `failed` that its successor had committed. This was known from the code.

**Cause.** The report of a failure waits until the lease has been renewed since the session was heard of. The status did not.

**Fix.** While that report waits, the status says `in_doubt`. An old session can still show as `applied` for those seconds, and nothing can prevent that: any answer can be held up on its way.

**Cost.** A true failure shows up to one renewal later.

**Test.** `a_failure_is_not_shown_until_the_lease_has_been_renewed`.
