# A coordinator of 0.6.0 can lead an upgraded cluster

Status: open

Rank 3. Found by the testing of the ledger and the operator's tools.

**Promise.** Releases do not mix. A worker of an earlier release gets no work, and `status` names it.

**How it shows.** `scripts/operator7/old_coordinator_serves.py`. A machine that was off during the upgrade comes back with its coordinator and worker. After one restart of the upgraded coordinator, the old one leads.
Its worker proves and answers requests, the upgraded worker vanishes from `status`, and there is no warning.

**Cause.** The ledger serves a call that names no ledger (`Addressed.ledger` is None), and `TakeLead` names no release. Only replicas' messages and workers' polls do.
