# An origin's restart makes members hand over old broadcasts again

Status: fixed

Rank 2. Found by the testing of the core, from a lead.

**How it showed.** An origin was killed with 500 lines in flight, and its peers delivered and pruned some. After its restart they got those
again as `replayed`, and its own came out of order (`journal/bugs/scripts/core/restart_repeats_pruned.py` at b61f0fd).

**Cause.** The origin skipped its own pruned slots, so their broadcasts stayed pending and were sent again. The peers had pruned the ids
too.

**Fix.** The origin still has what it put in each slot, and the peers' digests prove that the slot holds it. It waits ten seconds for them
before it skips such a slot.

An origin that learns of a seal before it has caught up still sends them again, as the simulator found. So members also know each lane's last 2,048
pruned ids, which takes about 150 KB. Only the origin's own program can then get such a line as `replayed`, after a `missed`.

**Cost.** Without liars, an origin now saves each slot that it has not decided at once.

**Test.** In `tests/controller/test_needless_replays.py` at b61f0fd:
`test_an_origin_does_not_send_again_what_its_peers_have_delivered_and_pruned`,
`test_pruned_broadcasts_that_an_origin_sends_again_after_a_seal_are_not_handed_over`.
