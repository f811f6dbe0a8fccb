# One read error ended a node's input without a word

Status: fixed

Rank 2. Found by the review of processes and their pipes.

**How it showed.** With a non-blocking input, no line was ever broadcast, and health was clean.

**Cause.** Every `OSError` was taken for the end of input.

**Fix.** EAGAIN is waited out, and any other error is an alarm. The node runs on, since `nohup` gives it an input that cannot be read.

**Test.** `tests/controller/test_output.py::test_pipes_that_do_not_block_lose_nothing` and `test_an_input_that_cannot_be_read_is_an_alarm`.

**Cost.** None.
