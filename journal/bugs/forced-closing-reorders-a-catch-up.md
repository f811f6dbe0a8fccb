# After a forced closing, a member that catches up gets confirmed broadcasts out of order

Status: fixed

Rank 1. Found by an independent test as a new operator, on real processes, in 4 of 12 catch-ups.

**How it showed.** Under one Byzantine fault, long after a `--close` that lost nothing, a member on an empty folder delivered broadcasts 1 to 64, then 601 to 637, and then 65. The versions were right.

**Cause.** A later stream waits for a closed epoch's batches only if a lasting set shows them, since fewer may hold different ones. Two peers' word is enough to deliver the later stream, and the third had not yet answered.

**Fix.** If an honest set shows the batches, a peer that has yet to answer counts toward the lasting set. If that peer stays dead and the others hold different batches, which takes a model that was exceeded, the lane waits at that member until the peer is repaired or written off.

**Test.** `an_emptied_member_keeps_the_order_across_a_forced_closing_while_a_peer_has_yet_to_answer` in testbed/streams/cases/forcing.py.
