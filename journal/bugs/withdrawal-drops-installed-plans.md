# A withdrawal makes an open request replace its installed plans, and call them unsafe

Status: fixed

Rank 1. Found by the testing of the cluster.

**How it showed.** In the script (`journal/bugs/scripts/cluster/withdrawal_drops_installed_plans.py` at 3b2959cd), a cluster is upgraded from 0.6.0, and that release's checker is withdrawn 2 s before a request's time is up.
The answer replaced six of nine installed plans by others of the same price. Of each it said that it "has no proof under these faults, and may be unsafe". Without the withdrawal, none is replaced.

**The promise.** An installed plan that is right and within the limits is [kept](../../docs/networks.md#searching-for-plans) unless another is 5% cheaper. A withdrawal costs an open request only time.

**Cause.** `PlanSearch._prune` takes a plan out of `waiter.installed` once it is indexed, and only `join` fills that list. After `doubt`, the request is priced again, but its installed plans are not proved again in its turn.
It closes while their repeated proofs wait behind the atlas's, and `plan_requests.answered` saves the warning with the answer.

**Fix.** After any dispute, withdrawal or restore, an open request has its installed plans indexed again in its own turn. The warning is worked out at each read, so it comes and goes with the proof.

**Tests.** tests/coordinator/faults/test_open_in_doubt.py.
