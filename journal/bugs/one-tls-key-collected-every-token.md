# One host's TLS key collected every token

Found by the review of 0.2.0's security.

H3.

**Seen.** With the manual's certificates, ash's key signed one for elm, and `publish --trust` sent it elm's token.

**Cause.** Every trusted certificate became a trust anchor, and an anchor does not keep its `CA:FALSE`.

**Fix.** `http/trust.rs`: only a certificate with `CA:TRUE` is an anchor for others. Any other counts only if the server shows exactly that one, in date and with the right name. The broker's goes the same way.
The runbook has a lost host's certificate taken out of `trusted.pem`.

**Test.** `only_an_authority_vouches_for_others`.

**Cost.** An old authority whose certificate has no basic constraints is no longer one.
