# Recovering a lost shard

## The problem

A visited set split by hash loses a slice of everything when a worker dies: stored states, frontier, and batches on
their way. The other shards then run dry and all report idle, which looks like a pass. Recovery had to keep the
survivors' work, cost at most as much again with a tenth of the workers lost, and leave accounts that still balance
from the start of the check. The abstract of Ishida's thesis on PReachDB (UBC, 2014) describes the usual position, that
one crash loses a whole PReach run, and answers it with a replicated database.

## Options

| Option | Calm cost | Cost of a loss | Outcome |
|---|---|---|---|
| Start again | none | all the work so far, at every loss | The work is not kept. |
| A copy of each range on a second worker | twice the memory, and twice the traffic in a tree | small | Of 20 workers lost among 200, about 2 have their copy on another of the 20, so it needs a fallback anyway. |
| Each sender logs its batches to disk | 27 bytes a successor: 710 MB a worker at n=19, and eight times that for each state in a space with 7 duplicates a state | small | Not built. |
| Survivors expand all their states again | none | up to one more pass | The first design. |
| Survivors expand again only the slices that sent something | none | the lost share, where [a key](shard-exchange.md#who-owns-a-state) keeps steps at home; otherwise as above | Chosen. |

The first three rows are arithmetic, not measurements. The first design, measured as time over a calm run's:

| Loss | 32 processes, n=17 | 194 machines, n=19 |
|---|---|---|
| A tenth killed near half way | 1.47 | 1.33 |
| A tenth paused near half way | 1.49, 1.51 | 1.51 |
| A tenth killed one by one | 1.69 | |
| A tenth killed at 90% | 1.95 | |

It was chosen before the kernel existed, on a guess that expansion would be 40% of a shard's time. These ratios put it well
above that, which is why a late loss came so close to twice the time. We expected to need the logs on disk. A key made them
needless: the states that send anything are few, and are their own log. States expanded over a calm run's, with one of ten
simulated workers killed (`python -m benchmarks.alternatives.shard_orders`):

| Killed | Whole-state hash | Key |
|---|---|---|
| half way | 1.53 | 1.09 |
| at 90% | 1.94 | 1.13 |

What remains of a late loss is the 5 s of silence. So when the rest are idle and a recovery is cheap, the director waits a quarter of that.
On 200 machines a kill at 95% still waited the full 5 s, probably because shards with batches unacknowledged by the dead do not count as idle.

One run there met a case that we had not planned. Twenty paused workers woke after their check had ended, and still held its shards. The
same check was then asked again. Its director adopted their old plan, fenced the 180 shards that had gone, lost the twenty to a planned
kill, and ended with the right count in 23.8 s.

## When to regenerate

A thin border is expanded again at once. A thick one waits until the shard has no frontier, so that one pass can serve several
losses. The other way, at once, is in `benchmarks/alternatives/shard_orders.py` at commit 429ed82. States expanded over a calm run's, with 3 of 30 simulated workers killed, median of three seeds:

| Killed | When idle | At once |
|---|---|---|
| together, half way | 1.66 | 1.64 |
| together, at 90% | 1.99 | 2.00 |
| one by one | 1.85 | 2.77 |

The first time, both gave 2.78 for one by one. A shard whose frontier ran dry for a moment began its pass with states still in
its outboxes, which starved its peers into beginning theirs. It now flushes first.

## The accounts

A first sketch counted recoveries in columns of their own. It is simpler to make a recovery leave no mark: never reset
`generated`, do not count regenerated successors, and strike what an ended tenure sent from `received` and `duplicates`.
The balancing function then knows nothing of faults, and tests can demand the very same tallies as a single process.

Writing the planted fault "counters reset by a recovery" showed a hole. If a recovery zeroes a lost range's `generated`
and also forgets to regenerate, both sides of that range start from nothing and can balance. Each range now keeps two
grand totals apart from its rows.

The accounts earned their keep on the first real run. A slip in the binding made every outbox look empty, so the
initial states never left. All shards were idle with no violation, and the verdict was inconclusive, naming the range.

## The director

It stores nothing: a successor asks the workers for their plans and adopts the latest. Kills and pauses of shards
passed the simulator at once. All three bugs that it found came from a change of director, and each turned a good
check inconclusive. None gave a wrong verdict.

| Seeds | Bug | Fix |
|---|---|---|
| 16 of 3,000 | A director paused before its first plan woke, took a higher term and ousted its replacement. | The one appointed later takes the check back. |
| 1 of 6,000 | A batch routed by a dead director's last plan put a state on a shard that did not own it. | Batches from an earlier term are ignored. |
| 1 of 6,000 | An old director with a stale survey fenced its successor's shards over and over. | It stands down on seeing a later director's plan. |

Fault runs on a whole cluster found a fourth: a displaced director's "inconclusive" was saved as the answer. The worker
now waits and directs again for as long as it holds the job.
