# A position from a lost disk is accepted once another reader has read the new one

Status: fixed

Rank 2. Found by reading the code, in the testing of controllers.

**How it showed.** A disk is lost, and somebody runs the node without `--after`, as for a health check. The program's old position then counts in the
new log, and it skips events.

**Cause.** Positions were the log's own numbers, which start again on each disk.

**Fix.** Whenever a member cannot rule out that its disk is new or old, the positions that it has not given out jump by a random amount of up to 2^40. That is
so on an empty folder without `--first-start`, when a peer's mark shows the disk to be old, and when a reader comes without a position, unless all peers confirm a
clean stop. A position in a gap is refused. One from a lost disk is accepted by chance once in 2^40 / N cases, after N events on the new disk.

A reader's position was at first taken as proof that the disk is current. But a second program, with an older position of its own, could then refill an old disk whose age no mark shows.
So positions also jump, by up to 2^33, after every start but one that all peers confirm to follow a clean stop.

**Cost.** Such positions have 10 digits or more, and are not consecutive across a crash.

**Tried.** The clock was rejected as the source of the jump, since a controller without a battery starts at the same time after each boot.

**Test.** `test_a_position_stays_refused_after_another_reader_has_read_the_new_disk` and the three after it in
`tests/controller/test_positions.py` at b61f0fd.
