# Getting the walk out of its usual basins

## The problem

Eight of the 32 records missed a median of 10 s on 32 workers, and three of them, `crash:3,uniform` in three steps, were nearly never found.
With two models, one core-second gave answers 20 to 32% above the best known.

I logged where single lines end. Nearly all end at one cost for each request, whatever the constants: 52 for `byzantine:2` at n=9 in four steps (the record
is 45), 44 at n=7 (40), and 40 for `crash:3,uniform` at n=7 (36 and 37). The walk is almost never wrong on its pool, since an attack weighs more than a
message. So it wanders among right nets, and a cheaper net that needs several changes at once is out of its reach.

The figures below are from virtual machines. Means are of 40 to 100 runs, and a time for a rare find often rests on fewer than ten finds.

## What helped

| Change | Why | Evidence |
|---|---|---|
| **Symmetry.** A line keeps a drawn rotation of like nodes, and lets it go when it stops gaining | An edit repeated round a cycle is several changes at once | All 34 finds of 73@3 at n=16 in one trial and all 114 of 36@4 came from such lines. For 36 under `byzantine:1,crash:1`, a cycle of four was ten times as good as the average line, and lines without symmetry found none |
| **Imagined listeners** | 73@3 at n=16 took 40 s, while 37@3 at n=7, which is the same core, was never found. Listeners keep signals alive that mean "it is safe to deliver" | 36@4 at n=7: 13 s without, 5 to 6 s with. For 79 with two models at n=9, 3 times as good |
| **A core larger than the group** | Finds of 73@3 came from cores of 9 and 10, in which only seven nodes still sent at the end | With the two above, 37@3 went from never to about a second on 32 workers |
| **A told listener** | At n=16 with two models most lines ended at 139, which is 83 and seven listeners of 8 messages. Six would do, but that needs six new signals at once | The clearest effect in the fit of single lines: 11 and 14 standard errors |
| **Starts of one layer, from a larger group** | The nets of 6n+11 descend from them, and they exist only from n=11 | At n=10, such a start is 11 times as good as the average |
| **A rising price on late nodes** | 40% of starts over the limit were never repaired | 45@4: mean after 4 s from 51.3 to 49.9. But 73@3 is found only at the full price, so each line draws one of the two |
| **Short searches for attacks before each anchor, and brief proofs** | With two models, lines sank into wrong nets, and the first proof of a dense net took 0.2 s | One line after 0.3 s: from 138.7 to 134.1 with the short searches alone |
| **Less time for the role search at first** | Its generations cost up to six times what the clock assumed, so it took 60% of the first second with two models | n=9 after 1.5 s: about 83, which had taken 3 s |

Brief proofs alone will not do. At 60 states a placement, 30 to 77% of the lines' best nets with three faults were wrong, and at 300 states 3 to 27%.

Starving the role search had a price that my own requests did not show. On `benchmarks.grid`, the p90 for a committee's budget went from 0.14 to 0.25 s, and
`byzantine:4` went unanswered. It now keeps its old share while such a budget is unmet, and from four faults on.

## What did not help

| Idea | Result |
|---|---|
| Shaking the values of a shape, for a line, a drift or a descent | 8.8 to 9.3% over the records after 4 s, against 8.6 |
| Dropping a node from a larger group's record, and repairing | 3 of about 2,000 tries were repaired, and those to 52 |
| A larger core for `byzantine:2` at n=7 | It reaches "38" at once with eight senders, and hardly ever seven |
| Letting the price on late nodes fall again | No difference |
| Lower prices on rules, or more splitting of signals, from 53@3 at n=9 | 48 lines of 2 s all stayed at 53 |

53@3 has the wiring of the 50@3 record, five nodes and three. The record saves the rest by sending one type on two conditions under one lock, which a net can only
imitate with several more signals. I did not try a SAT solver as a proposer: the walk now finds the crash-only records faster than its 14 s.

## Fitting the constants misled me twice

One step of the fit on single lines of 0.7 s lowered the heat from 0.23 to 0.13. That gained 4% with two models, and made 60@3 at n=12 twenty times as slow, which the pooled
loss hid. It also cut the largest core from 11 to 10, by rounding. Later I lost a factor of four on 36@4 by going back to older values. So there are now three main sets,
and I compared each on the time to a record as well as on the mean.

With 130 constants and 5,000 runs, nearly all slopes were within noise. Tables of finds by one choice at a time told me far more.

## Results

Through the product, on 32 workers and an empty ledger, ten runs each. These ran before the role search got its share back and before the second sets were added.

| Median wait | Before (stopped at 20 s) | After (stopped at 60 s) |
|---|---|---|
| `crash:3,uniform`: 37@3, 45@3 and 73@3 | all over 20 s | 8.2, 2.1 and 2.6 s |
| `crash:3,uniform`: 36@4 at n=7 | 17 s | 1.0 s |
| The two models' 76@9 | 11 s | 3.8 s |
| `byzantine:2`: 45@4 and 50@3 at n=9 | 2 and 1 of 10 within 20 s | 5 and 4 of 10 within 20 s |
| `byzantine:2`: 40@7 at n=7 | 5 of 10 within 20 s | 3 of 10; median 25 s |
| `byzantine:2`: 40@7 at n=8 | 7 s or less | **23 s** |

One search, old and new side by side on the same machines, about 20 runs each. The rows from the fourth on were not tuned on.

| Mean cost | Before: 1 s, 3 s | After |
|---|---|---|
| Two models, n=9 | 84.2, 81.9 | 81.4, 79.7 |
| Two models, n=12 | 106.5, 102.9 | 99.0, 90.5 |
| Two models, n=16 | 135.4, 128.0 | 126.9, 117.5 |
| Two models, n=14 | 124.2, 117.3 | 118.1, 104.7 |
| `byzantine:2` and `crash:3,uniform`, n=12 | 118.2, 112.5 | 110.1, 101.3 |
| `byzantine:2,crash:1`, n=12 | 117.5, 111.0 | 115.4, 104.0 |
| `byzantine:3`, n=13 | 145.4, 137.7 | 137.0, 127.2 |
| `byzantine:2`, n=10 in four steps | 62.9, 57.5 | 59.5, 54.0 |
| `byzantine:2`, n=11 | 57.8, 56.0 | 58.3, 57.0 |
| `byzantine:1,crash:1`, n=13 in three steps | 63.3, 61.3 | 65.2, 61.9 |

The 12 requests of `benchmarks.search.sizes reach` are met 1.7 times as fast by the geometric mean, from 0.7 to 10 times. Two of them were not clean tests, since their results
led to the second sets. The close budgets of `benchmarks.grid --drawn held-out` went unanswered in 15 runs of 324, against 37.

## A loss that I could not explain

Teams of eight found 40@7 at n=8 in 142 CPU seconds before (22 finds), and in 446 after (7). None of these brought that back, with 2 to 12 finds each:

| Variant | CPU seconds |
|---|---|
| Long plain descents, as before | 690 |
| The same with no memory of blame, no short searches, and the full price on steps | 350 |
| Much more time for the role search | 1,040 |
| Seeds drawn evenly, as before; values shaken for each line; full proofs always; all three | 380; 480; 640; 320 |

## Starting again

On 32 workers, 50@3 came within 13 s or not at all, so I thought that a team settles on one net. I had each worker drop its lines and seeds after 3 s without a gain by anyone,
and then at Luby's intervals. On the four missed records that gave 22 finds in 1,030 s, against 29 in 1,200 s without, so I took it out. The waits look close to exponential either way.

## Speed

Blaming an attack on any edited signal, and not only in edits of one gate, cut the replays by 30% with as many edits accepted. Moving the attacks that stop edits
into the first block cut another 20 to 35% with two models, where the fixed placements had filled that block. An edit and a replay are each as slow as before, 7 to 9 times
[their floors](search-per-node.md#the-roofline). I left that, because tripling the time lowers the cost by 2 to 11%, and the choice of start and listener promised as much for less work.
