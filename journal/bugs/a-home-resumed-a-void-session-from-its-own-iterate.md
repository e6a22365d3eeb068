# A home resumed a void session from its own iterate

Found when the fault tests first ran with direct links, as the daemon does.

**How it showed.** All clocks were ahead for one session, which was committed and later found void. A host that had been down meanwhile got its shard back. Its buses took that session up again,
and the tree reported it as failed. Of eight seeds, one script showed it in all, and two others in three and in two. With every link slow none did.

**Cause.** A takeover lays the holder's copies over the host's own disk. With slow links those include the iterates. With direct links they do not, so the host's own stayed, and an iterate names its session.

**Fix.** A copied commit record erases the host's own iterate, if that is for a later session than the record has an outcome of. It erased the host's own votes already.

**Cost.** A host that gets a shard back in the very session in which it lost it starts that cold.

**Tests.** `client_mistakes::the_earlier_of_two_sessions_from_the_future_is_not_taken_again_and_reported_as_failed`, and the one after it.
