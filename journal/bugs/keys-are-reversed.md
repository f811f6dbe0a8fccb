# A new key's broadcasts come first, though every peer holds the old key's

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** `journal/bugs/scripts/nodes/record_nodes.py` at 3b2959cd saw confirmed broadcasts out of order in two runs. Their versions were right. Two scripts beside it each show one way:

- `blip_reverses_keys.py`: a member that catches up has its links reset once. It delivers `breaker7=open` before the earlier `breaker7=closed`.
- `closing_reverses_keys.py`: after two changes of key and a closing, a member on an empty folder got the third key's broadcasts before the second's, six times of six.

**Promise.** Each origin's broadcasts come in its order. The known exception is for an absent holder.

**Cause.** From reading `succession.py`: `is_coming` is false for the moment in which no source has a link, which ends the wait for good. And a closed head is vouched for at once, but becomes a head only after its own
lane's wait, so `_ends` finds it in neither place.

**Fix.** A holder counts as absent only once a quorum has been in reach without it for four seconds. The wait covers the highest batch that the member vouches for, even if that is no head yet.

**Test.** `test_a_break_in_its_links_does_not_let_a_new_keys_lines_pass_the_old_keys` in `tests/controller/simulation/test_starts.py`. Both scripts pass. `test_an_empty_folder_gets_the_middle_keys_closed_lines_first_while_the_last_key_sends` shows the second race, which needs traffic in the last key's lane.
