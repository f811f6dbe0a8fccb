# A slow check with few states never moved to shards

Status: fixed

Rank 2. Found by a reading of the project's own records.

**How it showed.** Irregular votes at n=16 stayed on one worker for over ten minutes.

**Cause.** Only states and bytes made a check move, and a swept state can take half a second.

**Fix.** A check also moves after 60 s.

**Tests.**

- `test_a_check_moves_to_shards_when_it_has_lasted_long` in [test_proving.py](../../tests/worker/test_proving.py)

**Costs and choices.** That minute's work is done again on the shards.
