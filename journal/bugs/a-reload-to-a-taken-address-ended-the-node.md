# A reload to a taken address ended the node

Found by trying the operator's commands on real processes.

**How it showed.** `http.listen` got another address with the same port, which another program had. The node exited, and its devices fell back.

**Cause.** The trial bound port 0, and the real bind came after the engine had reloaded.

**Fix.** The real address is bound first, and the old one again if anything fails. A listener whose address stays is kept through the reload. It costs nothing.

**Test.** `a_node_outlives_a_reload_to_an_address_that_is_taken`.
