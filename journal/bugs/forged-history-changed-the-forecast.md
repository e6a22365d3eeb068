# Forged history changed the forecast

Found by the review of 0.2.0's security.

H2.

**Seen.** One forged row had `publish --history` plan a plant for no sun. The commit left it uncapped, and the real sun gave 1.070 pu. Any host could do that to any tree, and with a broker so could a stranger.

**Cause.** All hosts' answers went into one table. `--trust` was refused beside `--broker`, so the history came in clear.

**Fix.** A host is believed only about the devices of the buses that the roster gives it. `--trust` goes with `--broker`. `publish` refuses plain HTTP to another machine unless `--plain-http` is given,
and no client reads more than 64 MB of one answer.

**Tests.** `a_hosts_history_counts_only_for_its_own_plants` and `publish_speaks_to_other_machines_only_with_tls`.

**Cost.** A publisher without TLS needs the new option, and `--history` needs `tokens.json` even with a broker.
