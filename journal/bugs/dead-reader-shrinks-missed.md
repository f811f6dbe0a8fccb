# A `missed` that a dead reader read last comes again with a count of 1

Status: fixed

Rank 2. Found by a reading of the controller's output, and shown on a real node.

**How it showed.** A program died on a read of standard output that began with a `missed`. The next run reported one broadcast as missed, where the first had reported over a hundred.

**Cause.** The node went back one position, but a `missed` for pruned history takes one position for each event.

**Fix.** It goes back to the position of the event before, or to where the run began.

**Test.** `test_a_missed_that_a_dead_reader_read_last_comes_again_with_its_whole_count` in `tests/controller/node/test_output.py`.
