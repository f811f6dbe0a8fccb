# A sharded check never ends while workers die faster than their deaths are noticed

Status: fixed where a loss is mended before the next, and open where it is not

Rank 2. Found by the simulations of [checkpoints](../proof/shard-checkpoints.md).

**How it showed.** Six simulated workers check a space with thick borders. From half-way on, they die in turn and in silence, one in each half of the time that it takes to notice a death. The check had not ended after ten times its calm time, with any of three seeds, and had expanded over four times its states.

**Cause.** A check ends only at a moment when every range has a living owner, and what was sent to a dead worker is expanded again.

On six real workers, of which one froze every 2.5 s, 0.10.0 explored all 11 million states and still had no verdict after 240 s and 95 deaths. Some member was always dead and not yet fenced.

**Fix.** The director's wait for a silent member follows the time between silences, down to an eighth of the usual 5 s. A fenced member that speaks again doubles that floor, so mistakes cannot feed on themselves, as they did in [an earlier try](../proof/shard-checkpoints.md#what-went-wrong-on-the-way).

| Run | Before | After |
|---|---|---|
| Those six real workers, with the director's spared | No end in 240 s | 64 s, through 26 deaths |
| Ten simulated ones with the real timings, a death every 2.5 s, two seeds | No end in 8 times the calm time | 4.2 and 3.9 times |

**Cost.** Within a minute of two silent deaths, a living worker that stalls for under 5 s can be fenced. That happens in at most three rounds under one director.

Progress also counted a range twice just after it had moved, which raised the mark that a check must pass before a death is forgiven. It now leaves out such a report.

**What is left.** If those real workers take the director's with them, each director lives for at most 9 s. That check had reached 10.5 million states after 240 s, and had not ended.

The simulated case at the top has not ended either. There, two workers in five are down at any time, and loading a lost share takes half of the time between two deaths. These were tried on it, alone and in several combinations, and none ended it in six times the calm time:

- Fencing after an eighth of the silence.
- No moves to a worker that returns.
- A longer wait for the latest checkpoint, and counting heard marks as work in choosing one.
- Repaying debts first, or in a shuffled order.
- Letting the last counters of a dead owner count. They never balanced, since the debts were never paid.

A loss costs every shard a pass over all that it expanded since the last shared mark. Keeping successors until their target has saved them would remove that, at ten times the states in disk traffic. It was not built.

**Tests.** In [test_shard_losses.py](../../tests/worker/test_shard_losses.py), `test_a_check_with_thick_borders_ends_while_workers_die_in_silence_twice_as_often_as_is_noticed` and the two after it. `test_a_check_ends_although_a_worker_dies_in_silence_before_the_last_loss_is_noticed` is still expected to fail.
