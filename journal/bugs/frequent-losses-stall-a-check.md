# A sharded check never ends while workers die faster than their deaths are noticed

Status: open

Rank 2. Found by the simulations of [checkpoints](../proof/shard-checkpoints.md).

**How it showed.** Six simulated workers check a space with thick borders. From half-way on, they die in turn and in silence, one in each half of the time that it takes to notice a death. The check had not ended after ten times its calm time, with any of three seeds, and had expanded over four times its states.

**Cause.** A check ends only at a moment when every range has a living owner, and what was sent to a dead worker is expanded again.

**A fix, not built.** Give an adopter the batches that the dead worker never acknowledged, and let a finished range count without a living owner.

**Test.** `test_a_check_ends_although_a_worker_dies_in_silence_before_the_last_loss_is_noticed` in [test_shard_losses.py](../../tests/worker/test_shard_losses.py) is expected to fail.
