# A position from a lost disk is accepted once another reader has read the new one

Status: open

Rank 2. Found by reading the code, in the testing of controllers.

**How it showed.** A disk is lost, and somebody runs the node without `--after`, as for a health check. The program's old position then counts in the
new log, and it skips events.

**Cause.** Positions are plain numbers that start again on each disk.

**Fix.** None yet. A disk that is known to be new or old could start its positions above those of every earlier life.

**Test.** `tests/controller/test_positions.py::test_a_position_stays_refused_after_another_reader_has_read_the_new_disk`, which is expected to fail.
