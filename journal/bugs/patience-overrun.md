# A frozen coordinator held a call for all of its `wait`, and `patience` was overrun

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** A submit with `wait=3600` was not sent to the healthy coordinator for an hour. With both frozen, a patience of 20 s ended after 42.

**Cause.** The time allowed included the whole wait, and patience was tested only between rounds.

**Fix.** A wait is made of calls of 2 s, and no attempt after the first round reaches past the patience.

**Test.** `tests/web/test_client_faults.py::test_patience_is_not_overrun` and `test_a_long_wait_is_made_of_calls_that_hide_no_silence`.

**Cost.** One call each 2 s of a wait.
