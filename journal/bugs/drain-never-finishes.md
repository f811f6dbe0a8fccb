# A drained cluster never finished a check that it held

Status: open

Rank 2. Found by the testing of the cluster under load.

**How it showed.** The only worker was drained while it checked a file in one process. The check then outgrew that process and waited for a host, and `status` never showed the worker as `drained`.
When it was drained after the move to shards, the check ended.

**Cause.** A draining worker is lent only for a shard that it holds already, and not for its own job. The wait for a host has no end and counts as progress, so the job is not handed back.
