# A liar makes a correct member `behind` for good, with payloads that nobody can deliver

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in cunning seed 7800170, during an [attempt at another fix](untried-source-goes-first.md). Shown in simulated time only.

**How it showed.** A liar's value waits for ever for another of its streams. The liar sends 8 MB of large values after it, and serves them to all but one member. That member
shows itself as `behind`, and warns that it lacks broadcasts and that too many members are down.

**Cause.** Those slots never close, so their payloads stay in the quota of their source. A source other than the origin has an eighth of the quota, so the member has no room for what its peers have.

**Fix.** Health does not count what lies behind a stable value that waits for another stream (`machine/health.py`). No member can deliver it first. If that other stream
is one that the member lacks, it is `behind` for that. Once the value is delivered the room is free, and the rest is fetched.

**Not built.** Going on to the next source that has room: all their quotas together can be smaller than the origin's.

**Test.** `test_nor_is_a_member_behind_that_has_no_room_for_the_payloads_there` in `tests/controller/test_payload_shares.py` at b61f0fd.
