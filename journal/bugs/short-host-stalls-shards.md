# One worker that stays short of memory keeps a sharded check from ending

Status: fixed

Rank 2. Found by the testing of the fixes for checks. The wait is new with the fix of [short-worker-ends-check](short-worker-ends-check.md): commit 2488c30d ends the same check `inconclusive` after 27 s.

**How it showed.** One of three workers may allocate only 20 MiB more, as under `ulimit -v`. A check of Bracha's protocol at n=13, with 14.6 million states, moves to shards by itself.
After 180 s it has been handed back ten times, by all three workers, and is still running. If that worker is stopped, the other two verify it in 10 s.

**Promise.** A worker that lacks memory hands the job back, and another does it (docs/internals/cluster.md). The fix's cost was to be a wait only while no worker can allocate what the limits allow.

**Cause.** `_require_memory` in `Prover._on_shards` hands the job back from the director, though it is a host that lacks memory. The next director borrows all hosts again, with that one. Nothing shuns it, and the job's `delay` names ranges and not the worker.

**Script.** `journal/bugs/scripts/fleet3/short_host_stalls_shards.py` at 3b2959cd.

**Fix.** The director counts such a host as lost, and does not invite it again. The check is handed back only if every host is short.

**Test.** `tests/shard/test_short_hosts.py`.
