# A standby with a slow link to the ledger never took over for stranded workers

Status: fixed

Rank 2. Found by the testing of [the fix for stranded workers](useless-worker-keeps-lead.md).

**How it showed.** In the script (`journal/bugs/scripts/operator2/distant_standby_never_leads.py` at 3b2959cd), all workers are cut off from the active coordinator, and the standby is 200 ms from the replicas. A short check was still queued after a minute.

**Cause.** A bid for the lead loses if the active coordinator has written since the standby's read. One that has only lost its workers writes every 0.15 s.

**Fix.** A bid for stranded workers says so, and loses only to another takeover. Entries without that field replay as they did.

**Test.** `test_only_a_bid_for_stranded_workers_wins_though_the_leader_has_written_since` in [test_succession.py](../../tests/coordinator/faults/test_succession.py).
