# A start signs below a batch that it was shown, if its links break

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** A member with an empty folder and a slow clock was greeted by all its peers, and was then cut off for three seconds. Its next setting lost to its last.

**Cause.** Its last time was only in the batch's body, and a timer ended the wait for that.

**Fix.** Versions are ordered by the number of the run, which claims and headers carry. A member that knows its folder to be old gives up on no timer, and does not vote until it has caught up. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_a_start_keeps_to_the_past_that_it_was_shown_though_its_links_break` in `tests/controller/simulation/test_starts.py`.
