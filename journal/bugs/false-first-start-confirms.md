# A false `--first-start` confirms beside its own past

Status: fixed, unless a lasting set answers of which none has met the member

Rank 1. Found by reading the limits.

**How it showed.** One member of a pair started alone on an empty folder with `--first-start`. What it signed then was confirmed later, although it forked the lane.

**Cause.** The option made a run informed as soon as a quorum had spoken, which in a pair is nobody else.

**Fix.** It takes the answers of a lasting set. Asking for more would keep a new group of seven from confirming while one member is missing, and the messages are the same in both cases.

**Cost.** What one member of a new pair accepts alone is early, so it is `unconfirmed` if that member restarts before they meet.

**Test.** `test_a_false_first_start_that_has_met_nobody_confirms_nothing_beside_its_past` in `tests/controller/simulation/test_looks_new.py`.
