# After a second reader has run once, the bookmark stops moving

Status: open

Rank 2. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A program reads `deliveries()` in a loop, under `asyncio.timeout(0.5)`. A second reader runs for the first 3 s, and never again.
The remaining reader gets one later command 13 times in 6 s, once each time that it opens its loop. Without the second reader it gets it once.

**Cause.** `Bookmark.held` removes at most one hold for each that it adds, and always the furthest. The hold of a reader that never returns stays until the process ends. Readers have no identity.

**Test.** `test_a_reader_that_never_returns_does_not_hold_the_bookmark_for_good` in `tests/controller/runtime/test_streams_and_readers.py`, expected to fail.
