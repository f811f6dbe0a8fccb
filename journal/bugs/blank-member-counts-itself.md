# A member on an empty folder counts itself toward the quorum that tells it its past

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** With its clock an hour back, it confirmed a setting with a lower version than an earlier one, and all kept the earlier.

**Cause.** Two quorums of three may meet only in the member that has forgotten.

**Fix.** It waits until the absent members, with any faulty set, are no quorum. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_an_empty_folder_does_not_count_itself_and_says_for_whom_it_waits` in `tests/controller/simulation/test_starts.py`.
