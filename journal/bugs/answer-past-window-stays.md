# What a liar serves beyond a window stays on the disk

Status: fixed

Rank 2. Found by a reading of the code, in the testing of changes and liars.

**How it showed.** In the simulator, each small fork that a liar named left 200 KB on the disk.

**Cause.** An answer may go on to old ancestors. They were deleted only after a minute without a fetch in that lane.

**Fix.** Past four shares, they are deleted when the fetch ends.

**Test.** `test_what_a_liar_serves_beyond_a_window_does_not_pile_up` in `tests/controller/simulation/test_bounds.py`.
