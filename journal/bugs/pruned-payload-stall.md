# With one peer dead, each lost payload costs two seconds

Status: fixed

Rank 2. Found by the testing of controllers under crashes and restarts.

**How it showed.** A member that pruning had overtaken printed 50 `missed` events of count 1, and lacked a new broadcast after 100 s.

**Cause.** Each skip stopped at the next witnessed slot, and only the word of every peer, the dead one too, made the next skip quick.

**Fix.** The dead peer is waited for once, and the skip is one jump ([never-skips](never-skips.md)).

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_payloads_that_were_pruned_after_they_were_witnessed_are_skipped_in_one_jump`.
