# A new reading task can begin past the bookmark

Status: fixed, by [named readers](../controller/named-readers.md)

Rank 2. Found by the testing of the fixes for embedded readers (`journal/bugs/scripts/wills/retry_begins_past_the_bookmark.py` at 3b2959cd).

**How it showed.** A program's main task leaves its loop on the first of five commands. Another task reads the log and ends. The main task then tries again under `wait_for`, and gets only later events. The five come after the next start.

**Promise.** "A new task begins at the bookmark."

**Cause.** `Bookmark.place_of` leaves out a lent hold whenever some hold is vacant, and `is_lent` is never cleared.

**What was tried.** With no lent holds, the retry gets all five. But a program with one reader makes the very same calls if it reads once in its main task, and then under `wait_for` in a loop. It would get the whole log again in every turn, and `test_tasks_that_read_in_turn_go_on_from_each_other_and_after_a_restart` fails. Release 0.6.0 served that program, and skipped in the other for good. So the change was not kept.

**Fix.** A place is lent only to the functions that opened the borrower's loop. A new task that reads through other functions begins at that place again.
If they are the same, as in the script, the two programs above make the same calls from the same code, and need different answers.

**Cost.** While a task that has read runs on, each further function that reads in a new task gets what followed that task's place once more, as `Replayed`.

**Tests.** `test_a_reader_goes_on_in_new_tasks_after_other_code_has_read_and_ended`, and `test_a_reader_that_tries_again_in_a_new_task_after_another_has_read_and_ended`, expected to fail.
