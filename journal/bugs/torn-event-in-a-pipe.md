# A kill tears a long event in a pipe that outlives the node

Status: fixed

Rank 3, in 0.6.0. Found by the testing of plain use, on real processes.

**How it showed.** The next run's first line is joined to the piece, so the reader gets a line that is not JSON. The torn event comes again.

**Cause.** A writer cannot see how a pipe's bytes end, so only files are mended.

**Fix.** A file in the data folder names the pipe while a long line is being written. A start that finds its own pipe there begins with a newline. Nobody can take the piece back out of the pipe.

**Test.** `test_the_first_event_after_a_kill_is_not_joined_to_a_torn_one` in `tests/controller/node/test_programs.py`.
