# After an origin skips its own slots, its new lines reach its own program as `replayed`

Status: fixed

Rank 3. Found by the testing of the controller's fixes (script (`journal/bugs/scripts/core3/own_new_alarm_is_replayed.py` at b61f0fd)). It came with the fix of [own-lines-after-missed](own-lines-after-missed.md).

**How it shows.** With `--history 1` and a peer down, an origin returns with `--after` and writes a new alarm. Its peers get a `delivery`, and it gets only a `replayed`. Nothing is lost, and the order is right.

**Cause.** `Deferred` sends the later lines again as repeats, and `Log.deliver` made every repeat `replayed` after a skip.

**Fix.** That rule is gone, for all origins: only a line that comes after a later one is `replayed` for a skip's sake. The disk knows the ids that it has handed over, and `Doubt` judges what
a lost disk may have had.

**Test.** `test_an_origin_that_skips_its_own_slots_gets_its_new_line_as_a_delivery` in `tests/controller/test_needless_replays.py` at b61f0fd.
