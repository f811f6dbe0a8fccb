# A liar's line is a second delivery after a lost disk, because the liar denies having accepted it

Status: fixed

Rank 2. Found by reading `machine/doubt.py`. No release had it.

**How it showed.** A liar marks its lines as repeats. A member delivers them, and loses its disk. The liar tells its new life that it has accepted nothing yet, and the member
fetches the same slots as new deliveries.

**Cause.** A repeat counted as new if its number was above what its origin had said at the start. That is only the origin's word.

**Fix.** In a group with liars, the stream must also have greeted the member's life by then, which no old slot can.

**Test.** `test_a_liar_cannot_have_its_lines_delivered_again_by_denying_that_it_had_accepted_them` in `tests/controller/test_greetings.py` at b61f0fd.
