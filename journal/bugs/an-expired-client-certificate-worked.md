# An expired client certificate worked

Found by a review of the threat model.

**Seen.** A client of IEEE 2030.5 was served with a certificate that had expired years before.

**Cause.** A certificate was only pinned by its hash.

**Fix.** Its end is checked in both directions of the handshake. Its beginning is not, so that a host whose clock is behind still serves caps.

**Cost.** A client whose certificate has expired gets no control, and no cap. The standard's own certificates for devices never expire.

**Test.** `a_client_s_certificate_works_until_its_date`.
