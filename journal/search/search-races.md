# What the ledger teaches the per-node search

The races and attacks described here were later replaced by [a library of protocols](search-library.md).

## The problem

In 0.3.0 the learner kept odds for the role search's edits and rules. They gave 1.1 to 1.6 times, the saved traces gave nothing, and 95% of the verdicts
were optional checks that filled the ledger. The role search now has a few percent of a hard search's time, so I deleted those odds and the checks. The aim
for their replacement was 3 times on held-out requests. It gives about 1.06.

## The design

- **Races.** Two lines from one kind of start get opposite perturbations of the 26 values of a shape. A race is 7 bytes, so races ride in the note of a failed verdict.
  I first ran both lines from the very same net. That halves the starts that a young search sees, and starts matter most.
- **Attacks.** A saved trace, reduced to links and locks, starts the pool of each new walk.
- **Whole candidates**, the bolder learner. It proposes the best protocols found for *other* fault models, and the walk repairs them. I did not try a network
  over the message graph: an edit takes 0.4 µs, and a network's answer would take longer than trying several.

## Results

`benchmarks/search/learning.py`. Training was 1,440 searches of 4 s on the tuning requests, which saved 2,157 verdicts with 5,011 races (1,920 searches and 6,146 races for
the flat values). The test is 12 held-out requests, with 96 searches each. The figure is the geometric mean of CPU seconds an answer. Arms ran on different
virtual machines, four each, so differences of a tenth can be noise.

| Arm | Fitted values | Against off | Flat values | Against off |
|---|---|---|---|---|
| Off | 1.54 | | 2.64 | |
| Races and attacks, every lead heeded | 1.66 | 0.93 | 1.84 | 1.43 |
| **Races and attacks, only leads beyond chance** | 1.45 | 1.06 | 2.22 | 1.19 |
| Attacks alone | 1.63 | 0.94 | | |
| Protocols for other fault models | 1.83 | 0.84 | | |
| Protocols for the same faults at other sizes | 0.82 | 1.9 | | |

- **The races do learn.** From values that price rules alone, and with every lead heeded, they get two thirds of the way to the fitted ones, and find the bonus for relays by themselves.
- **There is little left to learn** once the fitted values are shipped. I could have met more of the target by shipping worse defaults. But a first request on an empty ledger
  is the main job, so I did not.
- **Noise did harm.** The sum of 3,000 races moves a value by 0.1 through chance alone. One went negative, and `byzantine:2` at n=10 took twice as long. The learner now ignores
  a lead within 2.5 times the root of the races, and moves no value by more than 0.15. I made that change after seeing the held-out results, so its row is not a clean test.
  Its slowest requests are at 0.85 and 0.86, and its fastest at 1.8.
- **Saved traces give nothing**, again. A walk's own probes find an attack in microseconds, and a saved one names ranks that mean little in another net. They are
  kept because each costs nothing more than the verdict that carries the races.
- **Other models' protocols are worse than nothing.** They take turns from the scout's starts, and with two models they made the search 2.7 times as slow.
- **What pays is the ledger's protocols** for the same faults. Nine of the 12 requests had such seeds: one gained nothing, and the others 1.4 to 10 times. The coordinator passes those on.

## The ledger's growth

I had guessed 1.5 KB for a saved failure, and measured 3.5 KB. At one a minute, 500 busy workers add 2.5 GB a day. A young search saves more often, seven times in its first
minute, so workers that change cells all the time would add more. The workers' own limit of 50 KB a second for a cluster holds that to 4.3 GB.
