# A piped command looked fresh, and two writers' lines could mix

Status: fixed

Rank 1, in 0.6.0. Found by a reading of the stated limits.

**How it showed.** A command that had waited in the pipe of a paused or stopped node got its whole expiry. Any number of programs could write to a named pipe.

**Cause.** A line was dated when it was read, and a pipe does not separate writers.

**Fix.** A line's expiry counts from the last look at which it was not yet in the input. One of unknown age is refused. A named pipe is refused at the start, unless the operator gives `--one-writer`.
The mark for a half-read line is now written before every read, since a kill after the first split read could leave its rest to be broadcast.

**What was considered.** Detecting a mixture. A full pipe can take the head of one writer's line and all of another's into its last page, which then reads as one whole line.

**Cost.** A command may count as 50 ms older than it is, or more while the node reads nothing. A program that shares its own pipe among processes must still order their writes.

**Test.** `test_a_command_that_waits_in_the_pipe_keeps_its_age` and the next, in `tests/controller/node/test_programs.py`.
