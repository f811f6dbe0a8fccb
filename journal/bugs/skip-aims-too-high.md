# A member that pruning keeps overtaking misses values that its peers keep

Status: open

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A member catches up over a slow link while a busy origin turns a short history over. If the load then ends, its last skip has passed some
values that connected peers keep for good. They are reported as `missed`. The manual says so, but the promise is to miss only what no reachable peer
holds. The simulator counts such runs.

**Cause.** From its third skip in a row a member aims beyond the oldest value on offer, and with liars it stops heeding one peer's longer history. Without
that it would never get level under load, and it cannot know that the load is about to end.

**What might fix it.** Let a peer keep the values that it has been asked for until it has served them, within a bound. It was not tried.

**Test.** `test_a_member_on_a_slow_link_misses_nothing_that_its_peers_keep` in [test_sleepers.py](../../tests/controller/test_sleepers.py).
