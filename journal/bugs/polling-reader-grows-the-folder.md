# A named reader that polls grows the folder for good

Status: fixed

Rank 3. Found by the testing of the controllers' programs.

**How it showed.** 52,500 connections added 3.8 MB to the folder, and 1.8 s to the next start.

**Cause.** Every reader without a position began a series of positions, which is stored and never deleted, since a program may come back with one of them.

**Fix.** Readers that would get the same events share a series. That left 70 bytes for each visit of a reader that leaves new events unfinished, since each such visit has a longer replay. Now those visits share a span whose positions leave gaps, and a replayed event's position lies in the gap before the replay's last event. So the position says where the replay ends, and nothing is stored for the visit.

The gaps are four times the replay, and at least 64. Such a span lasts for 262,144 events beside a short replay, and for 4,096 beside one of 1,024. So a reader that has left about a million events unfinished, or lags further than such a span reaches, still needs a span for each visit. Release 0.10.0 would misread a position from a span with gaps.

Two other ways were weighed. Raising the doubt of the name's last series would turn a `delivery` into `replayed` for a program that has kept a position from it. Deleting a series once its replay is pruned fails, since a quiet lane keeps its old events for good.

**Test.** `test_a_reader_that_polls_adds_nothing_to_the_folder` in tests/controller/log/test_new_readers.py, and the three tests after it.
