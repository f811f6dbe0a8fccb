# A refused position was accepted at the next start

Status: fixed

Rank 1. Found by the testing of controllers.

**How it showed.** After a lost disk, `after=300` was refused. That life refilled the log in another order, the same position was then accepted, and
an alarm was skipped.

**Cause.** A position was only compared with the log's end.

**Fix.** The disk notes the last position that a reader can have had from it. A life with no reader does not raise that, and a reader's first event
waits until the note is on disk.

**Test.** `tests/controller/test_positions.py::test_a_position_stays_refused_after_lives_that_only_refilled_the_disk`.

**Cost.** One more sync before a reader's first event. See also [a second reader](position-after-another-reader.md).
