# A new key's first start takes the old folder's position

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** A member got a new key and an empty folder, and started with `--first-start`. Its program resumed after position 20 of the old folder. The node took that, with no alarm, and the program never got a confirmed
alarm (`journal/bugs/scripts/nodes/new_key_takes_old_position.py` at 3b2959cd).

**Promise.** The node refuses a position that its data folder never gave out. The changelog says to pass `--first-start` on an empty folder "if its key has never run", though the manual says "only the very first time that a member starts".

**Cause.** Every first start counts its positions from 0. Peers deny one only for the same key, although the certificates show that the name had an earlier key.

**Fix.** Positions count from 0 only at the first start of a name's first key.

**Test.** `test_a_new_key_refuses_the_old_keys_positions` in `tests/controller/simulation/test_new_key_positions.py`.
