# Learning shapes in a running cluster

## The problem

The [library of shapes](shapes.md) shipped trained, but a cluster's learner counted the plans' notes as malformed. A shelf is up to 2 MB, there may be 500 workers,
and a fleet of 4,000 groups makes 11,000 notes in a minute.

## How shapes get to the workers

Only the last was built.

| Option | Why not |
|---|---|
| In the policy that a poll's reply carries | Every change would send every shelf to every worker |
| Each worker reads the notes from a follower | 11,000 notes take 2.4 CPU-seconds to read, on each of 500 workers |
| The learner serves them | It has no port, so every deployment's firewall would change |
| Whole shelves, folded on from the shipped ones | One fleet would push the shipped shapes off, and [forgetting](learner-forgetting.md) would not be exact |
| **A supplement to each shelf, which workers pull from the coordinator at a bounded rate** | Chosen |

With 11,000 notes for one shelf, the learner took 2.4 CPU-seconds to read them and 0.19 s to make the supplement, which had 0.76 MB. A worker took 4 ms to open it.
The coordinator only passes bytes on, at most 4 MiB a second, so 500 workers would all have that supplement after about 90 s. That was not run.

## What it gains

`python -m benchmarks.trained_cluster networks` starts two clusters with no shapes, of which one learns. Both are timed on the same new networks, until their first plan within 3% of
what the shipped library reaches. The networks come from a generator that the shipped library was not trained on, but the cluster learned on that generator. A search that took over 4 CPU-seconds counts as 4.
Each row is a separate run on a busy machine, and they share their first 24 timed requests. The brackets are 95% intervals.

| Requests served | Timed | Times as fast | `byzantine:1,crash:1` | `byzantine:1,outage:1@site` | `byzantine:2` | Cut off, without and with learning |
|---|---|---|---|---|---|---|
| 0 | 24 | 1.03 [0.66, 1.60] | 1.48 | 0.52 | 1.40 | 8, 7 |
| 240 | 44 | 2.01 [1.51, 2.67] | 1.79 | 1.05 | 4.15 | 9, 2 |
| 300 | 24 | 2.28 [1.47, 3.59] | 2.08 | 1.20 | 4.70 | 4, 2 |

No gain is shown under outages of sites. The first row shows how noisy one family's figure is.

## The first curve did not show that gain

I expected the steps to a proven plan to fall as the cluster learned. They did not, in either of two forms, while the requests had default options.

| Steps until the search | First 75 plans | Last 75 before the timed requests |
|---|---|---|
| Reached the price of its proven plan | 272, 257, 223 | 269, 197, 289 |
| Came within 5% of that price, which is what is shown | 135, 157, 182 | 169, 163, 174 |

The share of plans that began as a shape rose from 52% and 60% in the first 25 to about 85%, and stayed there. My guess is that a trained search spends its gain on a cheaper plan, so the target moves with it.
That was not measured.

## A curve with a control

| Control | Verdict |
|---|---|
| One real search in eight has no learned shapes | Those requests would cost more, and requests differ so much that unpaired times say little |
| A second search runs beside a real one, before its plan is handed over | The request waits for it. Only the best of several seeds is proved, which would favour the real search even with no learning |
| Races on idle workers | A busy cluster would have no curve |
| **Two extra searches of a new problem race in a child process, at low priority** | Chosen. The result travels in the worker's next note, so it needs no new message |

The race is to the dearer of the two final prices, which both sides reach, so no time is cut off unless one side has no plan. A coin decides the order. One race's logarithm has a standard deviation of 1.3 doublings, so a point of 25 is good to a factor of about 1.45.

`python -m benchmarks.trained_cluster curve` starts a real cluster of two workers with no shapes, and prints its curve. Each point has 25 races, and about 100 plans. The machine was busy.

| Cluster | The points in order | All its races |
|---|---|---|
| Learning, 771 plans | 1.59, 1.63, 1.73, 1.49, 1.64, 2.12, 1.18 | **1.6** (1.4 to 1.8) |
| `--no-library`, 589 plans | 1.33, 1.40, 0.93, 1.01, 1.32, 0.74 | **1.09** (0.94 to 1.27) |
| Learning, before both sides were warmed, 537 plans | 1.40, 1.71, 1.94, 1.44, 1.47, 1.91 | 1.6 |
| `--no-library`, likewise, 297 plans | 0.98, **1.92**, 1.07 | 1.3 |

So the curve rises from 1 to 1.6 within the first hundred plans, and shows no further rise in 800. That is less than the benchmark's 2, whose goal is the shipped library's price and so harder.
The 1.92 without learning is 3.6 standard errors from 1. I looked for a bias and found none: the two sides are the same code, no result was counted twice in the later run, and 100 races outside a cluster gave 0.89 (0.75 to 1.06). Read several points, and not one.

## Idle workers

A batch's origins are searched once more for 8 CPU-seconds, as an ordinary task that gives way like the idle audit. In one trial of three origins, two got a cheaper plan and a new shape.
What that gives later groups was not measured. It waits for a minute of idleness, so that a fleet that is solved twice in a row is not repriced in between.
