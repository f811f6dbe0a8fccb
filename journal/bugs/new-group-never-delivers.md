# A new group without `--first-start` accepts no ordinary broadcast while one of seven is absent

Status: fixed

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** Six members of a new group of seven under `crash:3` start without `--first-start`. The manual calls that always safe, and a rollout's start script never passes it.
After 40 seconds an ordinary broadcast has no answer, and its origin is still `recovering`. Urgent ones are delivered and not confirmed.
The same befalls a seventh member that is added while one other is down. Health names the absent member.

**Cause.** `Settling` makes an empty folder suspect. No peer can be a witness for a key that has never settled, so `Quorums.is_enough` needs all seven.

**Fix.** A folder that began empty sends and votes once a quorum has answered, if none has met its key on another folder. That holds across restarts. One that is wholly alone still waits, as every replaced device of a pair looks so.

**Test.** `test_a_bare_quorum_of_a_new_group_delivers_without_first_start` in `tests/controller/simulation/test_looks_new.py`.
