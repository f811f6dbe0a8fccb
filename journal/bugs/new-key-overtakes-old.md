# A new key's broadcasts overtake the old key's

Status: open

Rank 3. Found by the testing of changes and liars, on release 0.6.0.

**How it showed.** A member that had been away got an origin's 21st broadcast, under its new key, before the first 20.

**Cause.** Lanes belong to keys, and nothing ordered two lanes.

**Fix.** A lane's first delivery waits for what an honest set has handed over of that name's earlier keys.

**What is left.** It does not wait while the old lane waits for an absent holder. That was tried, and in seed 35 one dead member then stopped the new key for good. The versions are right either way.

**Test.** `test_a_new_keys_lines_come_after_the_old_keys` in `tests/controller/simulation/test_starts.py`, and an expected failure beside it.
