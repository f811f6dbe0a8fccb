# With n - 1 faults, a live run called a verified protocol `violated`

Status: fixed

Rank 1. Found by the testing of requests, and by the review of processes and their pipes.

**How it showed.** `search --n 3 --fault crash:2` disputed its own winner, for sending too few messages.

**Cause.** With a quorum of one, a node's own disk closes a slot, so a late vote rightly causes no send. The count assumed that no slot closes while
the clocks stand still.

**Fix.** The calm act holds its slots open, so the count stays exact.

**Test.** `tests/live/test_false_alarms.py::test_a_right_protocol_is_confirmed_though_one_disk_makes_a_slot_stable`.

**Cost.** None.

**Tried.** Accepting a lower count was rejected, as it makes the audit weaker.
