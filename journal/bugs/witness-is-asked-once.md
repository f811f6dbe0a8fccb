# A restarted member confirms nothing, although four peers of seven have kept running

Status: fixed

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** Two of seven have crashed under `crash:3`. A member accepts a large broadcast while it is cut off. One link mends for a moment, too short to carry it. The member restarts on its own folder, and all links mend.
All five are `up` and deliver its next broadcast, but after 40 seconds that is not confirmed. Health says that it waits for the two crashed members.

**Cause.** The short connection raises `Claims._pasts` at that peer to a batch that it lacks, so it is no witness when the new run asks. `on_claimed` says `witness` only in a link's first answer, and not when the batch has arrived.

**Fix.** A peer keeps the first past that it is told.

**Test.** `test_a_witness_stays_one_when_it_is_told_of_a_batch_that_it_never_gets` in `tests/controller/simulation/test_starts.py`.
