# Unsigned certificates in handshakes stall the group

Status: fixed

Rank 2. Found by an independent test of the controllers beside Byzantine members, on real processes.

**How it showed.** A caller kept 100 handshakes under way with each member. Each carried an unsigned certificate that listed one fault model 7,000 times. An alarm's confirmation took over 30 seconds, even if the caller's key had never been a member's.

**Cause.** A member parsed and checked a certificate's fields, which took 55 ms, before it looked at the signature.

**Fix.** `Chain.read` takes the digest of the unparsed fields, and checks the operator's signature first. A certificate that the member has already is not parsed either. Under the same flood a member uses 0.08 of a core, and a confirmation took 0.30 s, against 0.25 s without it on that busy machine.

One share of the processor for all unknown keys was considered. A correct member is unknown too until its handshake ends, so a stranger could then keep it out. Handshakes therefore only take turns with the peers' frames.

**Test.** `test_a_certificate_that_the_operator_has_not_signed_is_never_parsed` in `tests/controller/links/test_turns.py`.
