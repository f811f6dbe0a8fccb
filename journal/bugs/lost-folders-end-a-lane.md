# Lost folders alone make a correct member's lane count as flooded

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** One of a pair lost its folder six times, and sent most of a share before it met the other each time. The other gave the lane up, and dropped confirmed broadcasts.

**Cause.** Each start signed the same places again, which are forks.

**Fix.** An empty or copied folder signs nothing ordinary until enough peers have answered, and a peer that has given a lane up gives no receipt. Four shares of early urgent broadcasts, or of restored images, could still end a lane, but none would be confirmed and lost. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_an_empty_folder_does_not_count_itself_and_says_for_whom_it_waits` in `tests/controller/simulation/test_starts.py`.
