# A slow reader held up its own node's urgent lines

Status: fixed

Rank 2. Found by the testing of controllers.

**How it showed.** An urgent line took 20 s while the program worked through another origin's events.

**Cause.** Input and deliveries waited on one budget of unwritten output.

**Fix.** Input waits only for unwritten replies to earlier input.

**Test.** `tests/controller/test_output.py::test_a_reader_that_stalls_holds_up_neither_input_nor_votes_nor_a_stop`.

**Cost.** None.
