# After a second reader has run once, the bookmark stops moving

Status: fixed, by [named readers](../controller/named-readers.md)

Rank 2. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A program reads `deliveries()` in a loop, under `asyncio.timeout(0.5)`. A second reader runs for the first 3 s, and never again.
The remaining reader gets one later command 13 times in 6 s, once each time that it opens its loop. Without the second reader it gets it once.

**Cause.** `Bookmark.held` removes at most one hold for each that it adds, and always the furthest. The hold of a reader that never returns stays until the process ends. Readers have no identity.

**Fix.** A reader is a task, and its next loop goes on from its own last one. The saved bookmark still waits for a reader that has ended, since nothing shows that it will not return. So the next start replays from there once.

**Test.** `test_a_reader_that_never_returns_makes_no_other_get_repeats` in `tests/controller/runtime/test_bookmark.py`.
