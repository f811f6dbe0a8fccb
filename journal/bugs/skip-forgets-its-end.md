# A member stays behind for good, one slot short of a skipped stream's end

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing runs.

**How it showed.** A new member warned that it could neither fetch nor skip the last slot of an old stream, and stayed `behind`.

**Cause.** A member skips no further than a signed value that a peer shows, so each keeps a stream's last. One that skipped to the end, and pruned its own last value
before that was synced, took this for the last and overwrote the other.

**Fix.** `Log._remove` goes by what has been taken, and not by what has been synced.

**Test.** `test_a_member_that_has_skipped_to_the_end_of_a_stream_can_still_show_that_end` in [test_catching_up.py](../../tests/controller/test_catching_up.py).
