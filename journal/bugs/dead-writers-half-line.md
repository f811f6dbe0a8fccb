# Half a line from a writer that died is broadcast

Status: gone on the Unix socket, and at the end of a pipe. Between two writers of one pipe it is a limit: see [the shell](../controller/shell.md#pipes)

Rank 1, for programs that write a line in several pieces. Found by the testing of the clients (`journal/bugs/scripts/clients6/half_a_line_from_a_dead_writer.py` at 3b2959cd).

**How it showed.** `sed` was stopped while it wrote settings to a node's FIFO. The next writer's alarm was delivered as `feALARM fire in bay 2`. On a plain pipe,
the piece is broadcast by itself at the end of the input.

**Cause.** A pipe carries bytes, and does not say where one writer ended.

**Why there is no fix.** The node reads the same bytes if a living writer pauses in the middle of a line, as each buffered writer does, and then that line must be sent.
At the end of input, it reads the same as from `printf hello`, which has always been one broadcast. Only framing would tell them apart, and that is another interface.
A pipe takes a write of up to 4,096 bytes whole, and `Controller.submit` takes any payload whole.

A node that [is killed in the instant](half-a-line-after-a-stop.md) after it first read half a line leaves such a piece too, and so does one that loses its data folder and keeps its pipe.

The reverse is of rank 3. After a kill in the middle of a line, or a stop before its end has come, a FIFO that is opened anew, or made anew under the same inode number, looks like the old one. Its first line is
answered `refused`, though it is whole (`journal/bugs/scripts/clients6/new_fifo_taken_for_the_old.py` at 3b2959cd). A FIFO's times change with each write, and nothing says that its buffer was dropped.

**Test.** `test_half_a_line_from_a_dead_writer_is_not_joined_to_the_next` and `test_a_fifo_that_is_opened_anew_begins_with_a_whole_line` in `tests/controller/test_input.py` at b61f0fd
