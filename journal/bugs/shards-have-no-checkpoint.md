# A sharded check that loses all its workers starts again

Status: fixed, by [checkpoints with marks in the streams](../proof/shard-checkpoints.md). The rest of this note is from before that.

Rank 2. Found by a reading of the project's own records.

**How it showed.** All progress goes with the last shard. With thick borders, each loss also starts another pass over the stored states, so faults that come faster than a pass keep the check from ending.

**Cause.** A state is held once, in memory. Only the states that led to a lost range can make it again.

**What was tried.** A trial (`journal/bugs/scripts/jobs/checkpoint_trial.py` at 3b2959cd) adds checkpoints to the production machines in the simulator. Each shard copies each of its ranges by itself, with no common cut. A range that
begins a tenure loads its copy, and settles with all the others as if they had changed hands. That needs no new message. Its disk is free, instant and shared by all workers.

| Trial | Result |
|---|---|
| Thin borders, all workers restarted at 80% | 1.03 expansions a state, against 1.82 without copies |
| Thick borders, the same | 1.80 with and without |
| 200 storms, which loaded 21,875 ranges | All ended as one process does |
| A wrong protocol, with true copies | Failed in 20 of 20 |
| The same, with copies that have lost their frontier | Failed or unbalanced in 20 of 20 |
| The same, with copies altered to say that all their states were expanded | **The shards passed it in 14 of 20** |

**Why it was not kept.**

- The accounts cannot test a loaded range. Today each `expanded` tally is made by the kernel as it expands, in the process that reports it. With copies, a pass also rests on files in the workers' folders and on the code that writes them.
  A checksum would stop rot, and the re-checker would still have to agree. But only expanding the states again shows that a copy is true, and that is all the work that it saves.
- It does nothing for thick borders, where faults can keep a check from ending. Those need one cut across all shards, which rests on files in the same way. That was not built.
- It would write up to `--shard-memory` for each worker again and again, under `up` onto the ledger's disk, where a lack of room stops every job.

The check gives no wrong answer, and ends once it has the peace for one pass. The other ways to lose progress [are fixed](director-loss-restarts.md).

**Tests.**

- `test_a_check_keeps_its_progress_when_all_its_workers_restart` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py), which was expected to fail

## In 0.6.0

A checkpoint can be built, as the trial shows. But the states can be recomputed, and keeping them would let a pass rest on files that no account can test. So starting again is the design. The expected failure
gave way to `test_a_check_whose_workers_all_restart_begins_again_and_ends_as_a_calm_one`, which has the same fault and demands the calm run's verdict.

The expected failure was then put back beside that test, because what can be built is no limit. Keeping only the finished ranges is no smaller change: a range is final only when all are, since any other may still send it states, and its border must be
expanded again for each range that was lost. So its states would have to be kept too, and the pass would rest on files in the same way.

## On the workers' own disks

The trial was brought up to today's code, with the same results, and then given a disk for each worker. All four stop at 80%. Without copies, a check then takes 1.8 expansions a state.

| Borders | They start together | They start a second apart, which is twice the simulator's limit on silence |
|---|---|---|
| Thin | 1.04 | 1.42 to 1.55 |
| Thick | 1.79 to 1.80 | 1.80 to 1.85 |

The first worker to return is dealt every range, and so computes the others' again. For the copies to help, the director would have to wait for absent workers, whose states can be recomputed without them.
Thick borders, where faults can keep a check from ending, gain nothing either way. So the copies were again not kept. This is no proof that the bug cannot be fixed: one cut across all shards is still untried.
