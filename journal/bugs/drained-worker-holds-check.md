# While one worker was drained, a check that filled its shards never ended

Status: open

Rank 2. Found by the testing of the cluster under load.

**How it showed.** Three workers had `--shard-memory 16`, and one had a `drain` file. After 686 s, a check that had filled two shards still said "it needs 3 workers".
With nobody drained it ended within 30 s.

**Cause.** The scheduler counts draining workers among the hosts that a check may hope for, but never lends them. They stay present, so the ten minutes for an absent worker never begin.
