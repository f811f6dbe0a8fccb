# A lone reader that goes on in another function gets its events again

Status: fixed, by [named readers](../controller/named-readers.md)

Rank 3. Found by the testing of the fixes for controllers, with an embedded member and two real peers (script (`journal/bugs/scripts/programs2/one_reader_goes_back.py` at 3b2959cd)). It is the cost of [the fix for a retry](retry-begins-past-the-bookmark.md): commit 2488c30d does not have it.

**How it showed.** A program with one reader reads once in its main task, then under `wait_for`, and then under `wait_for` through a second function. The third loop gets all that the second has handled, as `Replayed`. Nothing is skipped.

**Promise.** "A new task takes the place of a task that has ended." The manual and the known issues warn only programs that have several readers.

**Cause.** `Bookmark.place_of` leaves out the main task's lent place only for callers that have borrowed it, and takes the slowest of the rest.

**Why the fix was kept.** A program with two readers makes the same calls from the same code, and without the fix one of them skips commands unseen. These repeats are marked, and come once for each function. The manual now says so.

**Test.** `test_a_lone_reader_that_goes_on_through_another_function_gets_no_repeats`, expected to fail.
