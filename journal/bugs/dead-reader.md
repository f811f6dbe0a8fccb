# Events in a pipe were lost with its reader

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** 50 alarms waited in the pipe when the program died. They never came again.

**Cause.** An event counted as handled once it was in the pipe.

**Fix.** It counts once the pipe or socket shows that it was read. When the reader is gone, the node stops at once and takes back the reader's last
read too.

**Test.** `tests/controller/test_output.py::test_what_a_dead_reader_left_unread_or_read_last_comes_again`.

**Cost.** What waits unread in the pipe at a stop comes again as `replayed`. Only `--after` covers what a program read earlier and had not acted on.
