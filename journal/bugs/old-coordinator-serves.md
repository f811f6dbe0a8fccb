# A coordinator of 0.6.0 can lead an upgraded cluster

Status: fixed

Rank 3. Found by the testing of the ledger and the operator's tools.

**Promise.** Releases do not mix. A worker of an earlier release gets no work, and `status` names it.

**How it shows.** `journal/bugs/scripts/operator7/old_coordinator_serves.py` at 3b2959cd. A machine that was off during the upgrade comes back with its coordinator and worker. After one restart of the upgraded coordinator, the old one leads.
Its worker proves and answers requests, the upgraded worker vanishes from `status`, and there is no warning.

**Cause.** The ledger serves a call that names no ledger (`Addressed.ledger` is None), and `TakeLead` names no release. Only replicas' messages and workers' polls do.

**Fix.** A replica refuses a coordinator's call that names no ledger, and says to upgrade it.

**Test.** `test_a_coordinator_of_a_release_that_names_no_ledger_is_told_to_upgrade` in `tests/ledger/membership/test_old_machines.py`.
