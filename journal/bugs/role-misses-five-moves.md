# A role that missed the moves of all five replicas was stranded

Status: fixed. [Since 0.8.0](../ledger/ledger-identity.md) the leader calls the coordinators. A command with only dead addresses has no fix

Rank 2. Found by the cluster's fault tests.

**How it showed.** A worker, learner or coordinator that was stopped or cut off meanwhile never reached the ledger again.

**Cause.** Only replicas told of moves, and it knew no replica's address.

**Fix.** Each also keeps a call for news of moves waiting at the coordinators. A coordinator that has missed them too asks the replicas to which such a caller points, and takes their word, not the caller's.

**What remains.** Two cases need the new list.

- No role but the replicas followed the moves, or a command has only the old list. No address that the process knows answers, and no replica knows its address. It sees the same wherever the five went.
- Both coordinators start again on the old list, and so do not know their ledger. A worker then points to five other machines. It would do the same if the ledger had been restored at the old addresses, which are down for now, while the worker
  and those machines ran on. Following it there would serve the ledger from before the restore.

**Cost.** Two more waiting calls for each worker, renewed every 20 s.

**Tests.** `test_a_worker_and_a_coordinator_that_missed_all_five_moves_hear_from_a_coordinator` in `tests/ledger/membership/test_moves.py`. The next has a coordinator that was cut off, and the last is expected to fail.
