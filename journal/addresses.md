# Addresses as carriers give them

A node follows each peer to the source of its last fresh datagram, and searches all its ways when it does not answer. Hosts that are both behind a NAT meet at relays, which run
WireGuard and coturn. The tunnels give fixed addresses, carry the operator's connections and take over at any doubt. TURN carries the datagrams, for 4 bytes each where a tunnel takes 60.

## The problem
Scripts that put real nodes of 0.4.0 on field networks all failed. A name's first answer was kept for good. A host behind a NAT was heard, and answered at a port that was shut.
A name with only an IPv6 address got a socket for IPv4. From 0.9 s each way no forecast crossed HTTPS, since 5 s covered a whole exchange. A clock in 1970 refused the broker's certificate.
And the usual case, with both ends behind a carrier's NAT, had no way at all.

## Following a peer
The link and the leases already know whether a datagram is authentic, new and the newest, so they only had to say so (`Origin`). Nothing was added to the wire.

- **A fresh datagram moves the address.** One that a standby has forwarded does not: its source is known as another host's.
- **A host that has restarted can say nothing fresh before it has been answered.** So the source of an authentic datagram that may be a replay is added to a search for 5 s, and replaces nothing.
- **A search begins when a datagram has had no answer for 1 s,** and not after a fixed silence. So it needs no knowledge of how often hosts speak, and it comes sooner when a lease runs short and its holder asks more often.
  It sends the first copy of each datagram by every way. After 10 s the ways take turns, or a dead host would cost its peers three times the data.
- **Dropped on paper:** keeping to a direct way while it was heard. If that way works in one direction only, the host that hears never searches, and ignores the other's search for ever.

The tests of two copies of a node had cut a copy off with a relay that carried one direction only. A node that follows its peers goes round that, so the relay now carries both. A new test has both copies in reach.

## Both ends behind a NAT
A host at rest has about 13 datagrams a second, of 50 bytes with their headers. So each byte that a relay adds costs 34 MB a month, of a budget of 1 to 2 GB. A lease lasts 5 s.

| candidate | bytes added | at rest, GB a month | after a loss, or a new mapping | else |
| --- | --- | --- | --- | --- |
| no relay | 0 | **1.75** | | Not behind NAT at both ends. Holes cannot be punched between two symmetric NATs. |
| WireGuard hubs | **61** | **3.83** | The next packet moves the mapping. The node changes hubs by its search. | Fixed addresses, and TCP for the API and `ssh`. Root on each host, once. |
| TURN alone | 4 | about 1.9 | A new allocation, and a way to tell the peers of its port: at least four round trips after the loss is noticed. | It needs a directory of ports, and another way for TCP. |
| iroh's relay | about 100, estimated | about 5 | A new TCP and TLS connection. | TCP under datagrams that only want the newest value. Not built. |
| Nebula | about 90, estimated | about 5 | Not measured. | Two layers of tags. Not built. |
| a forwarder of our own | 4 to 12 | about 2 | The next packet. | The simplest, but one more protocol on the internet for us to keep safe. Not built. |
| **hubs, with TURN as a shortcut** | **5.6** | **1.88** | As the hubs. | Two programs on a relay. |

Bold figures are measured, on the radio side of each host, for 120 s after a session: seven hosts with standbys, each behind its own NAT with random ports, with no delay or loss.
They include keep-alives and handshakes. The hubs ran `wireguard-go`, whose packets are those of the kernel's WireGuard. To get the second row, stop coturn.
A second run, with the paced queue in the host, gave 1.76, 3.85 and 2.01. Why the last was higher was not traced.

I first meant to stop at the hubs, since TURN's ports seemed to need a directory. But the hubs are one: a host offers its port through the tunnel, and the peer echoes a token from port to port.
The rest of the wire sees only the addresses in the tunnels. Any search closes the shortcut, so a lease never waits for an allocation. An allocation has a socket of its own, since a server refuses a second one from the same source.

With 60 ms each way and a loss of 1% on each radio link, over twelve minutes, the same hosts took 2.14 GB and 59 bytes a packet. That includes the renewals at the TURN server, and searches that were needless.

**Failing over.** The same fleet at rest lost each relay in turn, ten times, and one host's carrier took a new address five times. No lease was lost: with no delay, with 150 ms each way on each radio link, or with 400 ms,
which is a round trip of 1.6 s. The slow runs lost 1% too. As a control, switching both relays off cost all seven leases. The time that a change takes was not measured. By design it is 1 s, the wait for the next datagram, and a round trip.

**A relay forgets silent peers.** WireGuard refuses a handshake whose time is not later than the last, so a gateway that boots in 1970 would be shut out until the relay restarts. A loop on the relay drops that memory once a session has run out.

**Names, not code, lead the tools there.** `relays` writes lines for `/etc/hosts`, so `ssh`, curl and Prometheus work too. Our client races a name's addresses, or each request would wait for a dead relay first.
`reqwest` races only across families, and had no other use, so the client now uses hyper directly.

## Slow links
Each limit now covers one step, of 20 s, or grows with the length at 16 kbit/s. Opening a connection keeps its 5 s: that is one round trip, and every session of a large fleet waits for some dark host's readings.
The price is that a host which accepts connections and then hangs holds `status` for 20 s, and each of the service's two questions for 13 s. Both were 5.

`publish` now packs long forecasts as the service did. Through a broker it repeated a silent host's whole forecast every second, which is more than a slow link carries. It now waits until the last can have crossed.

## Clients of IEEE 2030.5
Two clients that poll every 10 s and ask for no more than they need took 3.7 GB a month without TCP's headers, where `provision` expected 0.2 for the host. The node closed a connection after 5 s, so each poll had a handshake.
With connections kept they take 3.1, scaled from one minute. The budget counts 1.8 for each, with an estimate of the headers. That is still far too dear for a host with 50 of them: the rest is six requests of XML in each poll.

## Left open
- The simulator has no addresses, so no sweep draws a change of one. Only real processes test this.
- Nothing has run on the kernel's WireGuard, behind a real carrier, or on a relay with more than eight machines.
- The status does not say which way a peer is reached by, so the loss of the first relay shows only on the relay.
