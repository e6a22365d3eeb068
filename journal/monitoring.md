# Monitoring a large fleet

A node streams compressed changes of a summary to `watch`, and the browser holds one tree at a time.

## The data bill

**Problem.** `watch` fetched every bus in full each second. For a host of 122 buses that was 124,029 bytes, or 321 GB a month, against 5 GB for everything. The aim was 0.3 GB, which is 116 bytes a second.

| option | for that host | |
| --- | --- | --- |
| gzip alone | 11,338 bytes an answer, or 29 GB a month | built, for `status` and Prometheus |
| a summary, fetched each second | 1,068 bytes with the HTTP head, or 2.8 GB, before any handshake | the stream's first line |
| a question that waits for a change | a connection and a TLS handshake for each answer | not built: a frozen host must show in seconds, so it would be asked too often |
| a stream of changes | 675 bytes for the first session and 315 for the next, and 13 for each heartbeat | built |

Those are payloads, on loopback, with advisory devices. The rest is an estimate: with TCP's and TLS's headers a heartbeat is about 140 bytes, or 0.07 GB a month, and measurements every 30 s add about as much.
So the floor is the heartbeat, and going lower means learning later that a host is frozen. It now takes 11 s, where it took 6.

A summary has no age or counter, since one of those would change every line. Silences are given to one digit. Buses that stand alike share one entry. One gzip stream spans the connection, so a part is compressed against its last version, and no format for differences was needed.

## The page

At a million buses in a hundred trees the page was 121 MB. It is now 0.10 MB, with 1.0 MB once for the tree in view and 0.34 MB for each refresh. That was measured with 1,000 hosts that did not answer.
`watch` took 23 s to start and 1.9 GB, most of it the case. It has not been run on a million live buses.

The served share cannot be the simulator's, which knows what each fault hid. It counts a device as reachable unless its bus says otherwise, so it errs low when a dark site has no standby.
