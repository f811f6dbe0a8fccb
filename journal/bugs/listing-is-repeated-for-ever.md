# A Byzantine member's claim has a listing repeated for ever

Status: fixed

Rank 3. Found by the simulator's seed 57002904, with `--squeeze`.

**How it showed.** An idle member sent two peers the same listing with every heartbeat. Only it and the Byzantine origin listed that stream, and only the origin claimed a batch in it.

**Cause.** A peer has limited room for streams that it does not list. Once a connection had carried more than that, the member repeated on any honest set's word for as long as the connection lasted.

**Fix.** When few enough are left for the peer to hold them all, the member repeats each once, and then treats the connection like any other.

**Test.** The case `a_liars_claim_buys_no_repeats_once_a_flood_is_over`, and its mutant.
