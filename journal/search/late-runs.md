# Runs that end late, and checks that come too soon

## The problem

After the [committees](committees.md) and the [policy](policy-on-networks.md) came, `ring-15` cost 535 to 584 where it had cost 504 to 520, and `dual-hub-16` within 50 ms cost 862 to 868 where it had cost 830 to 852.
The second is cured here. **The first is not, and its cause is not isolated.**

## The ablation

Simulated teams had 4.5 CPU seconds a searcher, and a find reached the others only once its check had ended. `benchmarks/search/networks.py` shares a find in the turn in which its check began, which flatters the ring.
Each figure is the median of seven teams. Differences of under 3% mean little.

| The earlier search | `ring-15`, 12 searchers | A spoke of `dual-hub-16` within 50 ms, 6 searchers |
|---|---|---|
| As it was | 599 | 915 |
| All untrained | 608 | 979, and two had no plan |
| No untrained controls | 618 | 937 |
| All taking notes | 616 | 906 |
| No committees | 589 | 974, and two had no plan |
| With the cures for lateness, dropped runs and higher stakes in an ending | 603 | **847** |

So none of my suspects was shown to be guilty, and I read the runs one by one.

## Lateness

From the spoke, over nine runs in ten ended with no proof. In those that I traced, the last flaw was a delivery that was 2 to 4 ms late. Its weight rose to 2,000, on a price of 900, and no edit mended it, since none was aimed at it.

| Runs of 20 slices from the spoke | Proved |
|---|---|
| As it was | 0 of 18 |
| Edits aimed along the late chain, alone | 1 of 18 |
| A weight that rises 30 times as fast, alone | 1 of 24 |
| Both | 10 of 24 |
| Aimed edits and long endings, with `near_miss` at 0, 15, 60 and 200 | 2, 7, 13 and 15 of 18 |

Untrained runs of 15 slices with drawn hub voters gain less: 4 of 10 are proved, against 1.

A weight that always starts high and rises fast halved the ring's proved runs, from 15 to 8 of 24, since a hot wiring there is very late. So the rise is divided by the lateness. `near_miss` is 120.

## The ring

Its plans have 210 to 390 rules. Writing and checking one takes 0.3 to 1 s, so a team has only about four rounds of sharing. A further quench of 0.12 s took up to 15% off a new plan, and a brief warm run about 6% on average.
So a quench now goes on while it gains, and brief runs come before the check. These are the means of ten teams of four searchers with 4 CPU seconds. Each is uncertain by about 10.

| Search | Price |
|---|---|
| The earlier one | 553 |
| With all the changes | 552 |
| Without brief runs before the check | 565 |
| Without the longer quench and its toll | 554 |
| Without a brief run from each new best | 557 |
| With the earlier toll on the steps of rules | 556 |
| Without dropping overtaken runs and hopeless endings | 570 |

Six earlier teams had suggested a gain of 6%, which these fresh seeds did not bear out. A real cluster's log shows all workers following the first good plan, and stalling near 550.
I guess that more varied starts would help, and have not tried it.

These gained nothing on the ring: leaving out the fall-back to the tuned annealer, doubling the length of a run after a failure, stakes that grow in an ending, and stakes that follow the number of flaws.
The checker of 532142cd was no quicker on 16 such plans. Brief runs at first held up a plan that met a budget, so such a plan is now checked at once.

A replay of 512 scenarios still takes about half of the annealer's time. A cooling three times as long gives only 2.4%, so I left it.

## The time limit

A request ended by the clock, however little CPU its workers had got. The limit now grows when they get under 80% of a core, to at most twice its length. That is tested with scripted workers only, and it cannot see time that a hypervisor hides from its guest.

A stalled search could end after 60 CPU seconds, which none of four distinct origins reaches on 32 cores. Each now needs its share of that.

## Results

`python -m benchmarks.network_targets`, on 32 idle cores, in three alternating runs. The drawn networks were never tuned on, and each had one run.

| Request | Price before | After | Seconds before | After |
|---|---|---|---|---|
| `ring-15`, whose target is 526 | 567, 578, 544 | **565, 556**, 525 | 7.4 to 8.1 | 7.4 to 7.9 |
| `dual-hub-16` within 74 ms | 815, 805, 811 | 808, 809, 804 | 7.4 to 8.0 | 7.4 to 7.7 |
| Within 50 ms, whose target is 855 | 878, 834, 839 | 834, 830, 829 | 7.5 to 7.6 | 7.5 to 7.6 |
| 9302, 9304, 9307 | 448, 596, 315 | 430, 610, 317 | 7.5, 7.0, 7.0 | 7.4, 6.9, 7.1 |
| 9303, 9305, 9306 | 200, 309, 170 | 200, 309, 170 | 7.1, 7.2, 6.8 | 4.0, 6.5, 3.3 |

On 15 held-out requests, small teams' prices were unchanged on average.

The request for two liars and a site took 8.7 to 9.7 s, for 2,807 to 2,831. It had taken 17 to 19 s, for 2,755 to 2,788, at e8efa6c8. The build just before these changes was not timed on it, so that gain may not be theirs.

## A cost that showed later

With these changes `hard-ring-16` cost 1,004, 469, 457 and 708 in four runs, against 454, 461 and 458 in three without them. With only the brief runs and the rule that the best wiring goes on taken out, ten runs gave 457 to 479,
and `dual-hub-16` at 50 ms kept its gain, with 830 and 828. That removal has not been made yet.
