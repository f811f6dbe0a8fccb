# Long searches: step limits, and where to go back to

## The problem

Tight requests take 20 ms, so what an engineer notices is a budget near the cheapest known. Three of those had got worse. n=7 `byzantine:2` 56@3 took 21 s on
five workers, against 1.5 s in 0.1.0. At n=16, three steps stopped at 94 or 95 messages, where the baseline had found 91. And tight requests with `--max-steps`
had a p99 of 2.1 s on one worker. All three have a limit on steps, which I did not notice until I counted.

Before any change I ran 0.1.0 and 0.2.0 three times for 40 s on 32 requests, and took the cheapest result as each one's budget. Sixteen were put aside
(`benchmarks.search.sizes deep`), and the search was not changed for what they showed. The other 16, with two more, are the tuning set.

Each experiment gave every run a random setting of up to 17 knobs, in 160 to 530 runs of 2.5 to 7 CPU seconds on a busy machine. The figure is the *excess*: how many percent the best
verified protocol is over the budget, in the later part of a run. **Twice the time is worth 1.4 points**, and differences under 0.6 are noise. With so many knobs, some above it are luck.

## The cause

A generation screens its children cheapest first, until three pass. Steps under faults are known only after the screens, and a slower child is usually cheaper. So on six of seven requests with a limit,
**half to nine tenths of the passes went to children over the limit**, which were then thrown away. 0.1.0 had the same flaw, but took six passes and put noise on the order. The
tuning of 0.2.0 removed both, since they gained nothing on the whole.

Now a row carries a deadline, and a late delivery fails validity. That is quick, and leaves a counterexample for the repairs. From 28 stuck leaders, with and without limits, a second of descent
saved 1.9% where it had saved 1.15%. Growth had the flaw too: its four cheapest ways could all be too slow.

The baseline's 91 was luck more than method. In 24 more runs of 25 s it found 91 once, and otherwise nothing under 96.

## What to do once a descent is stuck

One worker ends five descents a second, and most end on the same three or four protocols.

| Option | Outcome |
|---|---|
| One archive for the whole search, with a cell for each pattern of traffic, and parents drawn by price and visits | 2.29% saved from stuck leaders in 1.5 s. The plain descent, never stopped, also saved 2.29%. Deleted |
| Longer descents | Stalling after 9 generations had an excess of 6.05, and after 4 of 5.34 |
| **Short descents, and a shelf of the places where they ended** | Chosen. Returning after half of the descents gave 5.04, and after 15% of them 5.31 |

The archive was my best guess, and 15 knobs of it moved next to nothing. It did show where gains start: from 128 messages, 8 of 12 runs reached 114 or less, and from 121 only 2.
So the shelf's odds fall gently with cost, and a place that many descents end in loses odds. In runs of a few seconds the shelf is within the noise. I kept it for the long ones, where
it is also what takes in other workers' protocols.

| Also kept | Without | With |
|---|---|---|
| Polish a leader before returning to it | 5.29 | 4.72 |
| Half of the edits to a count or a set also change the rules that send or test the same type | 5.45, 5.22 | 4.90, 4.79 |
| Generations of 768, not 384. They now grow from 384 to 1,280 | 5.00 | 4.19 |
| 128 near misses, not 48. Now an eighth of a generation, the smallest savings first | 5.41 | 4.23 |
| A niche opens within 1.2 times the best price, not 1.6 | 5.59 | 4.76 |
| Three climbs in ten must end in the fewest steps that no theorem rules out, and the descent is then free | 4.47 | 3.99 |

The last came from reading single runs under `byzantine:1,crash:1,uniform`. Nearly every climb ended in one three-step family, and the answers came from the odd climb that did not.
The old hasty descents asked for one step, which is impossible against liars, and were pure waste. On three such requests, all 18 runs were answered, against 12.

No gain: crossover, two edits at once, repairing children that are dead or dearer, heat, finer niches, a cap on message types, polishing before growth, and letting any role copy another.
Repairing the near misses that passed the most trials was worse, and so was giving repairs over half of a generation. Compiling for the machine's own processor gained nothing.

## Learning

A search with no answer taught the learner nothing about edits, since only answers carried their trail. Now each nearer miss does too. On the requests put aside, four workers
on one core, 20 seeds, stopped at 6 s (`benchmarks.search.learning together --deep --cap 6`):

| | Answered of 320 | CPU seconds an answer |
|---|---|---|
| No learning | 112 | 13.7 |
| Each worker learns alone | 157 | 9.0 |
| And a learner pools their trails | 178 | 7.3 |

It is uneven: n=9 `crash:3` with `byzantine:2` is 8 times sooner, and n=11 `byzantine:1,crash:2` 88@3 is more than twice as slow.

**Sharing protocols** pays only when the way down has several hard stages. With four workers for 4 s in all it gained nothing (4.33 against 4.20). With eight for 24 s, 72@4 got to 73 or less in 4 of 6 runs
against none, and 91@3 to 94 or less in 5 against none. A worker had kept its nearest miss for as many seconds as its rank. It now proves it at once, after the first second or two.

What did not pay: a bandit over group sizes, rewarded by rare and cheap ends (5.43 against 5.20), and larger rewards for a gain after a stall (5.38 against 4.97). I did not build a model
of which children pass. Screening is a third of the time, and much of that goes to the few children that do pass, so a perfect one could save little.

## What it came to

[The search's page](../../docs/figures.md) has the figures. On the requests put aside, an answer takes 8.2 to 8.9 CPU seconds, where it took 14.4 to 18.1. **One of the 16 got worse**: n=12 `byzantine:2`
75@3 was answered in 5 of 24 runs, against 18. I did not look into it, since that would have been tuning on it. [I did later](search-drawn-requests.md#close-budgets-nothing-else-helped).

The baseline's 91 now takes 32 workers 5 to 7 s. 0.2.0 also found it once in three such runs, so it had been slow there, not blind. A cluster saved 168,000 to 178,000 verdicts a minute,
against 152,000 to 171,000.

Shorter descents mean more climbs, whose results are short and alike, so 16 workers repeated 2% of their checks instead of 1.2%. A climb's result is now not checked once there is an answer, which gave 1.4%.
