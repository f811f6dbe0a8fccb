# A role that missed the moves of all five replicas was stranded

Status: fixed while a coordinator knows of them, open otherwise

Rank 2. Found by the cluster's fault tests.

**How it showed.** A worker, learner or coordinator that was stopped or cut off meanwhile never reached the ledger again.

**Cause.** Only replicas told of moves, and it knew no replica's address.

**Fix.** Each also keeps a call for news of moves waiting at the coordinators.

**What remains.** If both coordinators missed them too, or a command is given only the old list, no address that the process knows leads to a replica. It needs the new list.

**Cost.** Two more waiting calls for each worker, renewed every 20 s.

**Tests.** `test_a_worker_and_a_coordinator_that_missed_all_five_moves_hear_from_a_coordinator` in `tests/ledger/test_moves.py`. The one after it is expected to fail.
