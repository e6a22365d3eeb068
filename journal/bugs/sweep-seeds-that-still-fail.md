# Sweep seeds that still fail

All are open, and no check was changed for them. Each is shrunk to a `known_issue_` test in the simulator's `kept`.

**A changeover behind a session in doubt: 61005521, `doubt-after-commit`.** A cut keeps bus 2 from releasing for session 2, so the centre cannot apply it. Both restart in session 3, in which the only survivor has voted.
Nobody can rule out a commit of session 3, which stays in doubt, so no restarted bus applies session 2. The sweep's `stranded_bus` takes any survivor to be enough. This is probably the check's fault too.
