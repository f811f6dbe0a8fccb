# One search for a family, and a stretch that follows the gain

## The problem

With default options, every request whose front was above its bound waited 2 or 3.5 s, however tight its budget was and whatever the
other sizes had already found. In a burst the answers were 20 to 52% over the record. Three measurements showed why.

**Most gains come early.** Thirty-two searchers were run in turn on one core, sharing their finds, with each one's CPU time as the clock.
The table gives the cheapest cost so far, from one run each.

| Request | Bound | 0.5 s | 1 s | 2 s | 3.5 s |
|---|---|---|---|---|---|
| `crash:3,uniform`, n=12 | 56 | 57 | 57 | 56 | 56 |
| `byzantine:1,crash:1`, n=16 | 60 | 66 | 65 | 64 | 64 |
| `byzantine:2`, n=16 | 75 | 89 | 82 | 80 | 80 |
| `byzantine:2`, n=7 | 30 | 44 | 43 | 41 | 41 |
| `byzantine:3`, n=13 | 84 | 150 | 142 | 133 | 129 |
| `byzantine:2` and `crash:3`, n=12 | 66 | 102 | 102 | 87 | 86 |

The cells that still gain after a second are those far above their bound.

**A burst is short of CPU, and spent it badly.** Of about 160 core-seconds, 52 live runs took 73 and proofs and resizing 33. Each of 27 open
cells got the half second that was its minimum, although the sizes of one family are nearly the same problem.

**Searches kept starting again.** Logging each slice showed 10 to 29 different workers for one cell, none with more than 0.8 s. One cause was a
bug. When every worker had a job, the half that searched were chosen by how long ago they had been given a search, which put the ones that were
not searching first. So the searches moved at every plan.

## When to stop

| Option | Result |
|---|---|
| A fixed 2 s, or 3.5 s when over 8% above the bound | The old rule. A tight request waited for it although its budget was met in 0.4 s |
| Stop when the last half of the time gained under 3% | Rejected on the curves above: the two models stand at 102 from 0.4 to 1.3 s, and end at 86 |
| Close a request at once if its budget was met late | A budget that is met just before the threshold still waits 3.5 s, so the p99 would not move |
| **1 s, and 1 s more for each 10% above the bound; or 0.5 s, and 1 s more for each 10% below the budget, if that is less** | Chosen |

The second half is odd at first sight, since a looser budget waits longer. But a budget near the cheapest protocol is the engineer's own statement
of what is good enough, and a loose one says nothing. The rule also corrects itself. If a gain makes a tight budget loose, the wait grows.
The price is that a tight request may get 81 where another second would have found 80. Idle workers find it afterwards, and the request shows it as `cheaper`.

The open band had the opposite fault. It gave up 7.5 s in, unless the front had just gained, and so `crash:3,uniform` at its optimum of 36 was answered
`none-found`. A budget within 6% of the cheapest protocol now gets 750 CPU-seconds, and the others 240 as before.

## Sharing between sizes

| Change | What it gave |
|---|---|
| A size that resizing brings as near its bound as a searched smaller one needs no stretch. On a crowded cluster it waits for that search instead of having its own, and the least CPU time goes from 0.5 to 1.5 s | With the next row: the worst answer of a burst went from 30, 52 and 42% over the record to 29, 28 and 27%. The p99 did not move (6.1, 4.3 and 4.5 s; then 5.6, 4.1 and 5.3) |
| A find is resized while it is proved, and one slow carried text holds up no other | It takes a proof out of the chain. It also doubled the number of resizing jobs, from 89 to 176 |
| A young search has at most an even share of the workers, and its first worker keeps it beside a job | The best worker of a cell went from about 0.4 to about 0.7 CPU-seconds. Not measured apart for cost |
| A larger size no longer stands in for a smaller one | See below |
| All of these, with the faster checkers and search of the same day | The worst answer was 17, 11 and 10% over, against 40, 28 and 30%. The p99 was 3.9, 3.9 and 4.3 s, against 5.0, 4.8 and 4.5 |

Those are three alternating runs of `benchmarks/mixes.py burst` on a quiet 32-core machine.

A wrong guess: a protocol for a smaller group always grows into one for a larger, so we let a searched *larger* size vouch for a smaller one with the
same gap. That is sound for optima and not for searches. The two models at n=15 got 133 in the time in which n=9 gets 85, which grows to 121. So n=9
was closed at 97, in every burst. Large groups search worse than small ones, and only smaller sizes vouch now.

The smallest group is no good guide either: `byzantine:2` at n=7 is 8 messages above its bound at best, and from n=10 only 3. Hence the rule of one more node for each liar.

Not built: carrying lazily on a crowded cluster. By the job counts it would save about 5% of a burst's CPU time, for one more special case.

## After the answer

- An open budget asked again took 2 to 3 s whenever a later find had met it, because that find had had no live run. Idle workers now run each new
  winner of a cell that was asked about. They use only the first of a key's three tries, since a run at the lowest priority may starve.
- On a crowded cluster a searched cell could wait 12 s for its next worker before its 24 s began. That wait now counts.
- Long winners are shortened on spare workers during the stretch. Waiting for that would have added 0.3 s and a second live run to a tight request,
  for a seventh fewer lines, so no request waits for it.
- Running the two checkers side by side is gone. The checker now takes at most 0.13 s on the finds for which that was built.

## On 504 workers

One mix with unseen models, while the leader, the active coordinator and 13 worker machines were cut off at its peak, had a p99 of 4.5 s for loose budgets. A like
mix had taken 16 s. The faster checkers arrived at the same time, so the scheduler's own part in that is not known. A series of runs on the hardest records was
lost after its first two: the workers had been given new Python with an old native module, and none started. The next run should stop at the first empty `status`.

## Left

The example fleet ends at 42 messages against 40 for `byzantine:2` at n=7 or 8, in six runs of six. Giving every small size its time cured a 12% case, but those
records take 23 to 25 s of all 32 cores, and a fleet gives each cell about a fifth of that.

## A mistake worth keeping

The first version looked for a family's smallest group by building its models at every size from 2, which raises for two liars. The unit tests all used
one liar. The coordinator then failed in every plan, and the clock went on running, so loose requests were answered `none-found`. The tests of this
rule now run under several sets of models.
