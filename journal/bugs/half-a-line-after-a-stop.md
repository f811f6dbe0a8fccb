# After a restart on the same pipe, a node broadcasts the second half of a line

Status: fixed

Rank 1. Found by the testing of the clients (`journal/bugs/scripts/clients6/half_a_line_after_a_stop.py` at 3b2959cd).

**How it showed.** A program wrote whole lines, such as `feeder00123.trip_limit=04021`, through a buffer, and kept the pipe across a restart. Every member delivered `021`.

**Cause.** A read may end in the middle of a line, and what was read died with the node.

**Fix.** The file `input` in the data folder names the pipe while a line may be half read. The next life on that pipe refuses its first line, after a stop or a kill.
Once a read has ended inside a line, the mark is set before each read and cleared after it. A program that writes each line whole never causes a mark.

The test of this fix (`journal/bugs/scripts/core8` at 3b2959cd) found it incomplete: a read that was waiting took half a line while the node exited, an open file that lives share had no check,
and a stop in the middle of `cat` left a mark on a FIFO that was then empty. So a stop now ends the reading, and takes the rest of a begun line if that has come. A file says by itself where it stands.

**Cost.** One `select` for each read. Two small writes for each read of such a pipe, with no sync. After a kill in the middle of a read, a whole line may be refused.

**What was tried.** Only reading on to the end of the line covers no kill, and waits for a writer that may never flush. Marking before every read of every pipe would
refuse whole lines of programs that do nothing wrong. So one gap is left, and is listed with [the dead writer](dead-writers-half-line.md): a kill between the first split read of a life and its mark.

**Test.** `tests/controller/test_input.py` at b61f0fd
