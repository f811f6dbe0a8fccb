# A cluster needed the folder in which it was started

Status: fixed

Rank 2. Found by the testing of the public interfaces, on release 0.6.0.

**How it showed.** Requests on networks hung once it was deleted, and a `signal.py` in it was run.

**Cause.** The pool used multiprocessing's `spawn`.

**Fix.** It starts its processes as the other roles do.

**Test.** `test_a_process_needs_nothing_of_the_current_folder` in `tests/system/test_pools.py`.
