# An open connection kept the former bundle

Found by a tester of the operator's tools.

**Seen.** A client kept its HTTP connection open across a reload. For up to 60 s its right forecast got 422, or got 200 although a new bus was not given it, and the session failed.

**Cause.** A reload ended the listener, but not the tasks of its connections, which had the former sites and token.

**Fix.** The connections end with their listener.

**Test.** `no_connection_outlives_its_listener`.

**Cost.** A request that is under way at such a reload gets no answer, and must be repeated. `publish` does that.
