# The bookmark sticks behind a reader that keeps up

- **Found by** the review of the last changes to the controller.
- **How it showed.** A program handled 20 commands, stopped cleanly, and got all 20 again. `journal/bugs/scripts/nodes/stuck_bookmark.py` at 3b2959cd has three cases. Each passes at 46a2ac95.
- **Promise.** A new task begins at the bookmark, in the place of a reader that has ended. The bookmark follows the slowest reader.
- **Cause.** A new loop takes only the place of one that has ended by then. A cancelled task may not have ended yet. A failed task that named its iterator keeps it in a cycle, through the generator's own `task`. And `handled` from a third task moves neither of two loops that gave the position.

Status: fixed, by [named readers](../controller/named-readers.md)

**Fix.** A loop has also ended if its task has raised. Counting one that is being cancelled was tried, and lost commands, since such a task may go on. That case is an expected failure. Two readers that call `handled` from further tasks, for a position that both were given, still move nothing, since nothing says whose it is.

**Test.** `test_a_task_takes_the_place_of_one_that_has_failed_or_is_being_cancelled`.
