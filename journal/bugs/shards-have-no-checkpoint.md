# A sharded check that loses all its workers starts again

Status: open

Rank 2. Found by a reading of the project's own records.

**How it showed.** All progress goes with the last shard. With thick borders, each loss also starts another pass over the stored states, so faults that come faster than a pass keep the check from ending.

**Cause.** A state is held once, in memory. Only the states that led to a lost range can make it again.

**Fix.** None was built. It needs consistent checkpoints of every shard on disk, with their books, on the trusted path. The check gives no wrong answer, and ends once it has
the peace for one pass. The other ways to lose progress [are fixed](director-loss-restarts.md).

**Tests.**

- `test_a_check_keeps_its_progress_when_all_its_workers_restart` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py), expected to fail
