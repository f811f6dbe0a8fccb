# One broken link still stops a cold start, if the last leader's log is the longest

Status: open

Rank 2. Found by the testing of the ledger and the operator's tools.

**Promise.** The ledger resumes once all five replicas are up. The changelog says that one broken link no longer stops it.

**How it shows.** `scripts/operator7/cold_start_with_a_longer_log.py`. The replicas are stopped while a coordinator runs, the leader last, so it alone logs two more entries.
They start again with one of its links down. Nothing is saved or read until the link is mended. A link between two followers does no harm.

**Cause.** The fix of [the earlier bug](cold-start-with-one-link-cut.md) lets only a replica with an equal log stand in (`should_start_cold` in ledger/election.py). A sole holder of the latest log needs a direct answer from all four.
