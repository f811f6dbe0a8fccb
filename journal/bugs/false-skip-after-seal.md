# A removed liar makes a sleeper skip slots that never were, and blocks its broadcasts for good

Status: fixed, but for slots that the origin has really signed

Rank 1. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A member sleeps through a change, and boots with the old epoch still open on its disk. Removed members, more than that epoch allows to lie,
report that they have pruned slots which nobody filled. It gives a false `missed`. If the stream is its own, its next broadcast says that those slots
come first, and no member ever delivers another line of that lane.

**Cause.** Signatures cover values, but a skip rests on counts alone, and the sleeper believes them by void thresholds.

**Fix.** A member skips no further than a value that the origin has signed, which peers keep for each stream and show on request. That costs a skip
one more round trip. An origin names no stream that ends in a skip. Void keys can still make a sleeper skip slots that were really signed. Hiding such
skips from the peers until they agreed was tried, and members that had all skipped a stream then hid it from each other.

**What stays.** That sleeper reports as `missed` a line that the group still has. Its report can make a new member skip it too, while only one holder is in reach (scheming seed 4920029).
Until it hears of the seal, the sleeper cannot tell void keys from correct peers that have pruned.

**Test.** `test_a_removed_liar_cannot_make_a_member_with_old_files_skip` in [test_sleepers.py](../../tests/controller/test_sleepers.py). What stays is the last in
[test_void_slots.py](../../tests/controller/test_void_slots.py), expected to fail.
