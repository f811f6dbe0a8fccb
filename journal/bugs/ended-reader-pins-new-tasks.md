# After a second reader has run once, a reader under `wait_for` gets every command again and again

Status: fixed, by [named readers](../controller/named-readers.md)

Rank 2. Found in the testing of the fixes to controllers' readers, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** As in [the earlier bug](ended-reader-pins-bookmark.md), with `asyncio.wait_for(read(), 0.5)` in place of `asyncio.timeout(0.5)`.
The reader gets each of five commands 9 times in 4 s. Without the second reader it gets each once.

**Promise.** A new task begins in the place of a reader that has ended (docs/controller.md), and one reader never changes what another gets.

**Cause.** In Python 3.11, `wait_for` makes a task each time. A new task begins at the slowest hold but releases the furthest, so the hold that pins the bookmark never goes.

**Script.** `journal/bugs/scripts/nodes/two_readers.py wait-for` at 3b2959cd.

**What was considered.** Releasing the slowest hold ends the repeats, but makes a reader skip commands if it too comes back as a new task. The repeats are marked as `Replayed`, so they are the lesser harm.

**Test.** `test_a_reader_that_is_a_new_task_each_time_gets_no_repeats_for_one_that_has_gone` in `tests/controller/runtime/test_bookmark.py`, expected to fail.
