# One broken link still stops a cold start, if the last leader's log is the longest

Status: fixed

Rank 2. Found by the testing of the ledger and the operator's tools.

**Promise.** The ledger resumes once all five replicas are up. The changelog says that one broken link no longer stops it.

**How it shows.** `journal/bugs/scripts/operator7/cold_start_with_a_longer_log.py` at 3b2959cd. The replicas are stopped while a coordinator runs, the leader last, so it alone logs two more entries.
They start again with one of its links down. Nothing is saved or read until the link is mended. A link between two followers does no harm.

**Cause.** The fix of [the earlier bug](cold-start-with-one-link-cut.md) lets only a replica with an equal log stand in (`should_start_cold` in ledger/election.py). A sole holder of the latest log needs a direct answer from all four.

**Fix.** After 2.4 s without a quorum, a replica that hears two others has one of them pass its probes and its campaign on to the rest. Nobody may stand in for it, since its last entry could have been saved on two disks that are now old.
A replica passes on only for one that knows the same moves, so no detour leads to a folder that was left behind.

**Cost.** One more kind of message between replicas.

**Test.** `test_so_does_one_whose_latest_log_is_on_one_disk_alone` in `tests/ledger/membership/test_old_machines.py`.
