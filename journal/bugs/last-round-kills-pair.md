# The liar of a pair makes the other crash at every broadcast

Status: fixed

Rank 2. Found by the testing of changes and liars, on release 0.6.0.

**How it showed.** The liar signed round 2^32 - 1 alone. The other entered the next round, and failed at each broadcast, also after a restart.

**Cause.** Rounds had no bound, but rows and messages hold them in four bytes.

**Fix.** A member neither asks for nor signs a later round. Health says that a new epoch is needed.

**Test.** `test_the_liar_of_a_pair_cannot_drive_the_other_past_the_last_round` in `tests/controller/simulation/test_starts.py`.
