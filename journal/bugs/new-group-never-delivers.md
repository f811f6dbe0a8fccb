# A new group without `--first-start` accepts no ordinary broadcast while one of seven is absent

Status: open

Rank 2. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** Six members of a new group of seven under `crash:3` start without `--first-start`. The manual calls that always safe, and a rollout's start script never passes it.
After 40 seconds an ordinary broadcast has no answer, and its origin is still `recovering`. Urgent ones are delivered and not confirmed.
The same befalls a seventh member that is added while one other is down. Health names the absent member.

**Cause.** `Settling` makes an empty folder suspect. No peer can be a witness for a key that has never settled, so `Quorums.is_enough` needs all seven.

**Partial fix.** An empty folder sends early once peers that cannot all fail have answered, and none knows its key. With fewer, as with two of three, one lost folder looks the same, so it still waits for them or for `attest`.

**Test.** `test_a_new_group_sends_without_first_start_while_one_member_is_absent` in `tests/controller/simulation/test_starts.py`, of which one case is expected to fail.
