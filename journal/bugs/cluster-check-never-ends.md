# With no fault, a sharded check cost every worker its lease again and again

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** A file of 500 actions and 154 states was still running on two shards after 605 s. It is now verified in 2 s.

**Cause.** Finding the relevant rules took 25 s, and each host did it on its event loop, so its lease ran out. The next director built the space three times
before it invited anybody, by when the shards had been dropped.

**Fix.** A rule's tests are followed up only when its set of relevant nodes has grown. A host builds the space on a thread and says "not yet" meanwhile, for which
the first plan waits. Ranges are seeded a slice at a time. The director builds the space once, in a child process.

**Tests.**

- `test_relevance_follows_each_link_of_a_chain_once` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)
- `test_a_host_builds_its_space_off_its_loop` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)
