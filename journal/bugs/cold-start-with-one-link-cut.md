# One broken link stopped a cold start

Status: fixed

Rank 2. Found by the testing of the ledger under restores and moves.

**How it showed.** With the link between the last leader and one follower down, nobody stood.

**Cause.** Only the best-ranked replica could stand, and it needs all four reports.

**Fix.** After 1.2 s, a replica with an equal log and basis stands in for those that do not hear everyone.

**Tests.** `test_a_cold_start_passes_any_broken_link` in `tests/ledger/membership/test_old_machines.py`.
