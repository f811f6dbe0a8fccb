# Where the rate and the uniform delay went after 0.8.0

## The rate under Byzantine faults

Sixteen members under `byzantine:2` delivered 29% fewer broadcasts at full speed than in 0.8.0, while the busiest core fell from 0.9 to 0.7.

The first guess was each peer's share of the processor. Counters in three of the members showed no pause at all, and the same numbers of votes, pieces and counts as in 0.8.0.

The cause was in `votes/pacing.py`. A lane may go half again as fast as the other origins. Release 0.8.0 learnt their rates from headers, which come early but are bare claims. Since then a batch counts only once it is vouched for. So the first large batch of a burst found hardly any other rate, and was priced at the sure rate of 2,000 a second. Its lane then stood still for about 0.7 s of a run of 3 s.

A lane that waits now has its last batch priced again, at least every 50 ms, and the price can only fall. Headers still buy nothing.

These are four runs each of `benchmarks/controller/targets.py loopback spam rate --seconds 4`, in turn, on an idle machine with 32 cores. The second row also has the [charges for each turn](../bugs/work-before-it-is-charged.md).

| | Thousands of broadcasts a second | Busiest core | p99 on loopback, ms | p99 beside spam, ms | Spam a second |
|---|---|---|---|---|---|
| Before | 19.0, 19.0, 19.4, 18.9 | 0.70 | 29, 30, 27, 27 | 47, 47, 42, 43 | 4,840 |
| After | 24.3, 27.5, 25.3, 27.4 | 0.90 | 31, 30, 30, 28 | 50, 46, 42, 45 | 4,840 |

## The delay under `crash:3,uniform`

For the same 1,500 broadcasts, a member took about 5,200 `Counts`, against 260 in 0.8.0, and about as many votes. The group used 7.7 s of processor time, against 4.9. The machine was too busy for delays to mean anything.

In 0.8.0 a member delivered on its own decision under crash faults. Now a `uniform` batch waits until a quorum has passed it, so each member tells all fifteen peers of each batch. That is one more sync and one more step, and 240 messages beside the protocol's 73. It stays, since it is the price of [a fix](../bugs/uniform-delivery-on-unheard-vote.md).
