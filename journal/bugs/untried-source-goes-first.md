# A member leaves a quick source for a liar that it has not tried

Status: open

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seed 4008102 on 1541a23.

**How it shows.** A member falls a few milliseconds behind in a burst of large lines. It stops asking their origin, which has served it at once, and waits three seconds for a silent liar.

**Cause.** Sources are [ranked by their slowest recent transfer](slow-source.md), so one that has made none is always the best.

**What was tried.** Ranking all that take less than 0.2 seconds the same cured this. But a member then stays with a source whose quota is used up. In cunning seed 7800170 it
never fetched a liar's value behind one that waits for ever, and showed itself `behind` for good. A fix must also go on to the next source that has room.

**Test.** `test_a_source_that_has_been_quick_is_not_left_for_one_that_has_not_been_tried` in [test_payload_shares.py](../../tests/controller/test_payload_shares.py), expected to fail.
