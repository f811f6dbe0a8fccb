# A member that pruning keeps overtaking misses values that its peers keep

Status: fixed

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A member catches up over a slow link while a busy origin turns a short history over. If the load then ends, its last skip has passed some
values that connected peers keep for good. They are reported as `missed`, but the promise is to miss only what no reachable peer holds.

**Cause.** From its third skip in a row a member aimed beyond the oldest value on offer. Without that it would never get level under load, and it cannot know
that the load is about to end.

**Fix.** A skip ends at the oldest value on offer, and the peers keep that in place (`machine/loans.py`). A peer that is asked for what it has pruned stops pruning
until the member is level or gone. If its history outgrows the limit by `payload_bytes`, it frees all of that at once, so that the member has as long again.

**Cost.** A history can be 16 MiB over its limit, and a liar can keep it so. A member whose link is slower than the load stays a whole history behind, where it used
to skip to newer values. A lone holder that may lie can still shorten only three skips of one gap ([skip-crawls](skip-crawls.md)).

**Test.** `test_a_member_on_a_slow_link_misses_nothing_that_its_peers_keep` in `tests/controller/test_sleepers.py` at b61f0fd, and
`test_a_liar_that_asks_for_pruned_values_enlarges_the_history_only_by_what_is_lent` in `tests/controller/test_catching_up.py` at b61f0fd.
