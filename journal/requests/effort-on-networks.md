# Which search on a network gets the CPU time

## The problem

The fleet of `benchmarks.network_fleet` has 400 groups and 1,122 searches, and took 274 s on 32 idle cores. Its searches used 5,755 CPU-seconds, its proofs 990 s, its live runs 610 s
and its pricing 160 s. That is 235 s on 32 cores. So with the same work the fleet could gain 15% at most, and all else must come from the search, which is what makes plans cheap.

An origin was owed twice the time of its last gain, within a factor of 1.5 of an equal part. Nobody had checked that rule against prices.

## Method

Every origin of 32 drawn groups was searched for 8 CPU-seconds, with finds passed between a group's origins, and each gain was recorded. A rule is then a way to cut those records.
It is judged by its CPU-seconds a group, and by how much dearer the group's mean price is than after the full 8 s. The rule was chosen on the first set. The second set was recorded afterwards, from other groups.

| Rule | First set: CPU s | Dearer | Worst group | Second set: CPU s | Dearer | Worst group |
|---|---|---|---|---|---|---|
| Twice the last gain, within a factor of 1.5 | 25.6 | 3.2% | 31% | 23.7 | 3.4% | 51% |
| The same, within a factor of 2.5 | 18.1 | 8.7% | 92% | | | |
| 3 s for every search | 17.0 | 4.7% | 46% | 15.9 | 5.5% | 57% |
| 4 s | 22.5 | 3.0% | 22% | 21.1 | 3.2% | 18% |
| 5 s | 28.0 | 1.7% | 12% | 26.3 | 2.1% | 13% |
| 10 s times the root of its share of the origins | 22.7 | 2.0% | 12% | 22.1 | 2.2% | 13% |
| 30 s times that root, times the gap to the bound | 21.4 | 1.7% | 7% | 20.5 | 1.6% | 8% |
| The same, and less below 14 nodes, with 26 s | 16.3 | 2.7% | 8% | 17.3 | 2.4% | 10% |
| With 30 s | 18.4 | 2.1% | 7% | 19.5 | 1.9% | 9% |
| With 34 s | 20.4 | 1.7% | 6% | 21.6 | 1.6% | 8% |

I had expected the time of the last gain to be the best sign of the next. It was worse than no sign at all. A search often stands at a poor plan for seconds and then drops by a third, and the
old rule stopped just those searches first. The gap to the lower bound finds them. The product uses the last form with 32 s, which takes about a fifth less CPU time than before and halves the excess price.

The records overstate every rule a little, since a search that a rule has stopped still passed on its later finds. They end at 8 s, which is why one group earns a search no more.
Groups of one design add their shares, up to 160 s. The records do not test that part. It matters, though: with one group's time, the fleet's five common designs
came out 28% dearer than when asked alone, and they make up half of it.

Prices still fall by about 1% for each further second, so a much quicker fleet on the same cores means dearer plans, until the search itself is quicker.

## Fewer proofs

Each search had its first plan proved at once, and the best again after 4 CPU-seconds and at its end: 2,394 proofs for 1,122 searches. Under a backlog nobody looks at the early ones, so only the last is proved.
If its worker and the coordinator are both lost before that, the ledger has the effort and no plan. Such a search used to end a second after its next first plan. It now gets all its time again.

## The whole fleet

One run each on 32 idle cores. Prices are geometric means over the groups. The search and the checker were also improved between the two, so not all of the gain comes from these rules.

| | Seconds | Search, CPU s | Proofs | Common designs' price | One-offs' price |
|---|---|---|---|---|---|
| Before | 274 | 5,755 | 2,394 | 264.6 | 461.0 |
| After | 222 | 4,714 | 1,176 | 224.7 | 419.9 |

The second run's searches and jobs add up to 192 s on 32 cores. Asked alone, the common designs cost about 204.
