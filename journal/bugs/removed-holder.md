# What rested on a removed member had too few witnesses

Status: fixed

Rank 1. Found by the simulator, and listed as a known limit, on release 0.4.0.

**How it showed.** Beside a liar, a value that only the removed member and one other held never reached the rest. Keeping the removed member for five
more minutes narrowed that, and kept void keys alive.

**Cause.** A value needed more witnesses than there are liars, for ever.

**Fix.** One holder can carry it. A removed member is cut off at the seal. The overlap before the seal stays, since it is what lets members move one
at a time.

**Test.** `test_a_broadcast_outlives_the_removal_of_a_holder_beside_a_liar` in `tests/controller/test_handover.py` at b61f0fd.
