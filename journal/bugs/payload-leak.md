# One liar fills every member's disk

Status: fixed

Rank 1. Found by the testing of controllers against liars.

**How it showed.** In each slot the liar sent a 1 MiB value, and then a small one whose payload was that value's digest. The small one won.
After 200 slots each member with `--history 4` used 217 MiB.

**Cause.** A loser's payload was kept if its body equalled the winner's, although a small winner has no rows that pruning would delete.

**Fix.** A loser keeps only the very rows that the winner has. Converting a folder deletes payloads that no value names, which
`test_old_formats.py` checks. A value with a large header and no payload now counts for its header.

**Test.** In `tests/controller/test_payload_shares.py` at b61f0fd:
`test_a_payload_that_loses_to_its_own_digest_is_deleted`.
