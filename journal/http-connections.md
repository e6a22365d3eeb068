# Clients without a token that hold every HTTP connection

**Problem.** A node serves 128 connections at once, and further clients used to wait in the kernel's queue. Reading the status needs no
token. So 140 clients without one, called *strangers* below, that asked for a page every 3 s kept a node's forecast out for a whole session.

**Options.**
- *More connections at once, or shorter timeouts.* A stranger just opens more connections, or asks more often.
- *A second port for posts.* A stranger can connect to that one too.
- *Close a connection that has not shown the token whenever a new one comes.* Built first (`4d8eb9c`). It passed the outside audit's
  scenario once, and failed it the second time. There, 200 strangers on the client's own address reconnect as soon as they are closed.
  Each closed one closed the next, and the places turned over so fast that the real client lost its place between connecting and
  sending its request.
- *The same, but never sooner than 0.25 s after the connection was accepted.* Chosen. It also bounds the work that such a loop causes.
  Clients wait again, but the queue moves by 128 places every 0.25 s. We lengthened it to 4,096, since a client that finds it full loses its turn.

With 200 such strangers, and again with 1,000, the first design let in 0 of 20 posts. The second let in all 20, the slowest after 0.31 s
and 1.82 s.

The connection to close is the oldest from the address that holds the most. A distant client needs longer than 0.25 s for a TLS
handshake, and this spares it as long as the flood comes from other addresses.
