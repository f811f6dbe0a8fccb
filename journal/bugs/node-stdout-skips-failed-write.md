# A good write after a failed one marked both as handled

Status: fixed

Rank 1. Found by the review of processes and their pipes.

**How it showed.** With a non-blocking pipe, 10 to 83 deliveries of a burst never reached the program.

**Cause.** The writer went on after an error, and took EAGAIN for one.

**Fix.** Nothing is written after a failure, and a full pipe is waited for.

**Test.** `tests/controller/test_output.py::test_pipes_that_do_not_block_lose_nothing`.

**Cost.** None.
