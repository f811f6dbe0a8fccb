# A folder grows with every stream

Status: open

Found by the review of the project's own records, where it was listed as a choice.

**How it showed.** With the history full, a Byzantine member that opened a stream for each batch added two rows to each folder every time.

**Cause.** The rows of a stream that has had a batch are never deleted. Pacing only slows them, to about 10,000 streams a year for each member that is shown different ones.

**Fix left to try.** Delete whole streams below the lane's mark.

[Another entry](../controller/waits-that-stay.md) says what stands in the way.

**Test.** `test_a_folder_stops_growing_once_its_history_is_full` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
