# One worker's passing lack of memory makes a check `inconclusive` for good

Status: fixed

Rank 2. Found by the testing of the cluster and its clients, by reading the code, and shown on real processes.

**How it showed.** One of two workers may allocate only 20 MiB more for some seconds, as under `ulimit -v` or strict overcommit. A check of Bracha's protocol at n=12, which takes 140 MB,
ends `inconclusive`: "the shard of ranges 0, 2, 4 and 13 more is full: no room for more than 113,252 states in 3,200,364 bytes". The limit on that shard is 2,048 MiB. The other worker verifies the same text alone at the same time.

**Promise.** A worker that lacks memory hands the job back, and trouble in the cluster never becomes a job's result (docs/internals/cluster.md).

**Cause.** `Prover.evidence` raises `Unable` for `NO_MEMORY` only if the proof is `local`. Otherwise it takes a failed allocation for the limit of 512 MiB, and moves to shards. `Shard` reports a failed allocation as it does a full
`--shard-memory`, and `_Fills.is_final` accepts that once every host has taken part. By reading, the proofs of finds and installed plans take the same way.

**Script.** `journal/bugs/scripts/clients/short_worker_ends_check.py` at 3b2959cd.

**Fix.** A store that fails while its limits allow another state reports that the machine ran out of memory. A worker hands back every check that ends so, alone or on shards. The cost is that a check stays queued, with that reason, while no worker can allocate what the limits allow.

**Tests.** `test_a_store_tells_its_limit_from_a_failed_allocation` and `test_a_machine_that_lacks_memory_ends_no_check`.
