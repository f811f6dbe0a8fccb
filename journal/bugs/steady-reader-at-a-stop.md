# At a stop, a node gives up on a reader that is still reading

Status: fixed

Rank 3. Found by the testing of the clients (`journal/bugs/scripts/clients6/steady_reader_at_a_stop.py` at 3b2959cd).

**How it showed.** Of 1,500 lines that were broadcast, some 700 got `accepted`, if the program took 50 ms for each event. The node exited with no word.

**Cause.** A buffered reader takes a hundred events at once, so for two seconds it looks like one that has stopped.

**Fix.** The node widens the pipe to 1 MiB and leaves its answers there, so it need not wait for the reader. If they do not fit, or the output is a socket,
it waits as before, and says on standard error that it gave up. To wait longer would let a stuck reader hold a stop for ever.

**Test.** `test_a_stop_leaves_its_answers_in_the_pipe_of_a_reader_that_is_busy` in `tests/controller/test_input.py` at b61f0fd
