# A running reader counts as ended, and loses its place

- **Found by** the review of the last changes to the controller.
- **How it showed.** An actuator never got five commands after a restart, since a second reader had moved the bookmark. See `journal/bugs/scripts/nodes/two_readers.py group` at 3b2959cd.
- **Promise.** The bookmark follows the slowest reader.
- **Cause.** `_is_failing` trusts `task.cancelling()`. That stays above 0 in a task that has caught a cancellation, and in Python 3.11 also after a failed `TaskGroup`.

Status: fixed

**Fix.** Only a task that has ended with an error counts.

**Test.** `test_a_reader_that_begins_while_another_is_busy_leaves_it_its_place`.
