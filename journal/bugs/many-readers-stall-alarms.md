# Many readers held up an alarm, and filled the memory

Status: fixed

Rank 2, in 0.6.0. Found by the testing of limits and guards, on real processes.

**How it showed.** With 100 programs catching up, an urgent alarm came after 70 s. 200 readers that stalled took 760 MiB.

**Cause.** Each reader had 10 ms of every turn of the event loop, and each turn accepted one connection. Each stalled reader kept a page, its encoding and its batch.

**Fix.** All readers share one slice of a turn, and a turn accepts up to 128 connections. Unsent events share 16 MiB, and the rest wait in nameless files. Only 32 readers keep a batch. The alarm now came after 0.07 s.

**Cost.** A stalled reader can take up to one page of events on the node's disk.

**Test.** `test_all_readers_together_get_one_slice_of_a_turn_and_each_gets_its_share` and the next, in `tests/controller/node/test_programs.py`.
