# A switched-out client was not released

Found by tests of the drivers on real processes.

**Seen.** Clients that poll once a minute kept their setpoints until their controls ended.

**Cause.** The host gave a release 10 s, and then closed the port.

**Fix.** That time begins anew while a client may hold a setpoint, for as long as a control can last.

**Rejected.** Waiting only while a release is pending failed on real processes: the reload makes a new server, to which the client is out of reach until it polls.

**Cost.** None.

**Test.** `a_release_awaits_a_client_that_has_yet_to_poll`.
