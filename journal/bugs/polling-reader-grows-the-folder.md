# A named reader that polls grows the folder for good

Status: fixed, but for a reader that leaves new events unfinished at every visit

Rank 3. Found by the testing of the controllers' programs.

**How it showed.** 52,500 connections added 3.8 MB to the folder, and 1.8 s to the next start.

**Cause.** Every reader without a position began a series of positions, which is stored and never deleted, since a program may come back with one of them.

**Fix.** Readers that would get the same events share a series. One that leaves new events unfinished still needs its own, of about 70 bytes, because those events must come as `replayed`. Raising the doubt of the name's last series was the alternative, but it would turn a `delivery` into `replayed` for a program that has kept a position from it.

**Test.** `test_a_reader_that_polls_adds_nothing_to_the_folder` in tests/controller/log/test_new_readers.py. What remains is the expected failure `test_a_reader_that_leaves_new_events_unfinished_at_every_visit_adds_no_series_for_each` beside it.
