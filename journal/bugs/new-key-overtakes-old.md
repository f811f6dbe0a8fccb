# A new key's broadcasts overtake the old key's

Status: fixed, unless no holder is in reach, where no fix is possible

Rank 3. Found by the testing of changes and liars, on release 0.6.0.

**How it showed.** A member that had been away got an origin's 21st broadcast, under its new key, before the first 20.

**Cause.** Lanes belong to keys, and nothing ordered two lanes.

**Fix.** A lane's first delivery waits for what an honest set has handed over of that name's earlier keys.

**What is left.** It does not wait for an absent holder. That was tried, and in seed 35 one dead member then stopped the new key for good. A member cannot tell a dead holder from one that will return, and must deliver in the first case.
The old key's broadcasts then come as `replayed`, with lower versions.

**Test.** `test_a_new_keys_lines_come_after_the_old_keys` and `test_a_new_key_goes_on_without_an_absent_holder_whose_lines_then_come_as_replayed_and_rank_lower` in `tests/controller/simulation/test_starts.py`.
