# Tight groups: doubled signals, following, and an archive of outlines

## The problem

In groups with few spare nodes, one search of 0.5.0 needed about 4,700 CPU seconds for 38 messages under `byzantine:2` at n=7, 109 for 40@4,
1,300 for 44 at n=9, and 4,700 for 73 with `crash:3` as well. Ten seconds on 32 cores allow about 110. The kernel had a factor of two left.

The trials below ran on an overloaded machine, with 12 to 30 runs an arm. A figure that rests on fewer than five finds is only a hint.

## What the records have in common

I printed the records as nets, walked each at a low heat until it was simple, and compared them with the places where searches of 10 s ended.

- The records 38, 39, 40@4 and 44 all have a signal x that fires on 3 of 5 echoes, and a gate that reads "x and 2 echoes, or 4 echoes".
  The near misses that I read had no such gate. As two terms with three tests it is dear and seldom drawn. But it is one test in which x counts twice.
- In 38, 39 and 44, three to five nodes relay their echo on just the condition on which they deliver. Each such term has a price, and they pay only together.
- From a record, a drift of 2 to 16 messages ended one or two messages above it, and never in the usual places. So drifts do not change the kind of net.

## Each change by itself

**Doubled signals.** In a term of one test, some signals count twice. One new edit drops a message and doubles another, one undoes that, and one toggles a doubling.

| One search of 4 or 5 s | Before | After |
|---|---|---|
| 40 or less at n=7 | 0 of 12 | 14 of 24 |
| 40@4 at n=7 | 0 of 12 | 6 of 12 |
| Mean cost at n=9; with `crash:3` too | 46.5; 78.6 | 46.8; 79.0 |

**Following.** Every signal is also relayed when its node delivers, at no price. Against liars alone this cannot hurt: once a correct node has delivered, all
must, and further messages for that value only help. From the first edit it is a loss at n=7, where no run of 36 reached 40. So it is switched on only in the archive.
With crashes it can make a net wrong, so with three faults only half of the lineages follow, and without liars none does.

**The archive of outlines** replaces the old lines. It keeps one net for each outline, and gives short, warmer walks to the cheap and little tried ones.

| From the ends of earlier runs, 18 runs of 2 s (4 s with two models) | Old lines | With following | Archive | Both |
|---|---|---|---|---|
| From 45 or 46 at n=9, to 44 | 0 | 3; 7 with short excursions and no bonus for relays | | 4 |
| From 40 at n=7, to 39 or less | 0 | 1 | | 2 |
| From 75 to 79 with two models: the mean, and the runs at 74 | 78.0, 0 | | 76.9, 1 | 77.0, 3 |

Five more arms from 40, of 4 s a run, gave 3 finds in 90 runs, so that step is still the slow one.

**No bonus for relays with three faults, and fewer imagined listeners.** The first net to beat 73 had next to no relays and no listener, and both settings pull
towards the family of 6n+11. Of 355 single lines, 4 of 127 ended under 79 with the bonus and 17 of 228 without it; 5 of 160 with imagined listeners and 15 of 183 without.

**Probation.** In that trial some lines that stalled at 83 to 86 went on to 76 or 77 when they had an archive to themselves. In the common archive they would have had no turn.
Single searches met 73 three times in 324 CPU seconds with a probation, and twice in 504 without. Their mean cost was no better. On 32 cores it met 73 in 4 runs of 9,
against 6 of 9 without, so I took it out. It is kept in `benchmarks/alternatives/probation.patch`.

**Lateness in the archive.** Its walks at first never went over the limit on steps. With the lines' rising price instead, the mean cost of four steps at n=8 after 2.5 s fell from 47.1 to 44.7, and after 5 s from 44.2 to 43.9.

## Results

These are runs of `rbfoundry search --first --time 10` from an empty ledger on 32 idle cores, start-up included. They come from two builds, with and without the probation, which only the last request used.

| Request | Met | Seconds |
|---|---|---|
| 38 at n=7 | 6 of 6 | 1.9 to 6.9 |
| 40@4 at n=7 | 6 of 6 | 1.1 to 2.3 |
| 44 at n=9 | 6 of 6 | 1.6 to 4.7 |
| 73 at n=9 with two models | **10 of 18** | 1.4 to 9.8; the misses ended at 74 to 76 |

So the aim of 9 runs in 10 is missed for 73. Before the bonus for relays was dropped it was met in 2 runs of 6.

A team that shares a 74 of the wrong kind seems to settle on it. So with three faults, three searches in four now put off the others' finds until they have done five seconds of work.
In alternate runs on 32 cores, that met 73 in **9 runs of 15**, in 2.3 to 8.1 s, against 3 of 15 with full sharing. The build that was timed dropped those finds, where the product keeps them for later.
With full sharing the rate has varied from 3 of 15 to 6 of 9 between builds, and was 1 of 6 for teams of 32 in one process, so this gain is likely but not certain.

`benchmarks.search.tight_groups --held-out` gave these CPU seconds a find, from nine single searches of 8 s. The new build includes the search over crowds, and still had the probation.

| Request | 0.5.0 (finds) | New (finds) |
|---|---|---|
| `byzantine:2`, 49 at n=10 | none | 19 (3) |
| `byzantine:1,crash:1,uniform`, 33 at n=7 | 20 (3) | 4.9 (7) |
| `crash:3,uniform`, 36@4 at n=7 | none | 68 (1) |
| `byzantine:2`, 44@4 at n=8 | 5.1 (8) | **14 (4)** |
| Two models, 81@5 at n=9 | 35 (2) | 72 (1) |
| `byzantine:1,crash:2`, 50 at n=8 | 34 (2) | 72 (1) |
| `byzantine:2`, 40 at n=8; `byzantine:1,crash:1`, 28@4 at n=7 | none | none |

The loss at 44@4 led to the change to lateness, so that request is no longer held out. After it, 10 of 18 searches of 5 s met it, nine of them with 41.

## Records that a walk refuted

The walk took a relay to be floodable if liars could meet each of its tests, even when that needed different liars. It now looks for one set of liars that meets both, and a start may have six terms in a gate.
Of 72 stored records of up to ten nodes, seven were refuted for the first reason. One is still refuted, 76@2 at n=8, which needs more signals at a node than a net has.
`to_net` also left out any rule of three tests that it could not add up into two, so the new 67 and 68 came back wrong. It now splits such a rule into cases.

## What failed

| Idea | Result |
|---|---|
| Following alone, from the first edit | Mean costs of 42.2, 46.7 and 79.8, against 42.5, 46.5 and 78.6 |
| The archive alone, with three quarters of the time | No gain at n=7, and worse at n=9. It improves a good kind of net, but new lines must find the kind |
| Following as a flag with a price, which edits toggle | 40 at n=7 in 2 runs of 24 |
| 19 settings of the archive and the values, drawn at random for 312 runs from 78 or 79 with two models | None moved the mean by more than 0.1. Only four runs reached 77, so that place is a true trap |
| Outlines with each node's messages, or without the counts | No difference |
| A price of -0.15 or 0.15 on a doubling | No difference |

I did not try SAT repair, replica exchange or a learned value. The barriers that I could see were in what one edit can say, and those would not have changed that.

## The roofline

The kernel is no faster. The walk makes 0.9 to 2 million edits a CPU second with two liars and 0.4 to 0.7 million with two models, by the machine's load, so an edit and a replay are
still 7 to 9 times [their floors](search-per-node.md#the-roofline). Following costs 5 to 25% of that rate. The archive proves only what it visits, so with two models it searches a fifth as many states.
All of the gain is in the number of edits that a find takes.

## New records

With `byzantine:2` and `crash:3` at n=9, single searches of 6 to 8 CPU seconds found 72, 68 and 67 messages, against a record of 73@8. Polished, the last two are 68@6 and 67@7.
In the 68, nearly every node hears one signal from each other node and delivers on 5 of 8. Under `byzantine:2` at n=8, a search of 5 s found 40@4, against a record of 44@4.
