# Replacing the role search by a search over crowds

## The problem

Release 0.5.0 needed about 5,000 CPU seconds to find 78 messages for `byzantine:2` at n=16, and as long for 89 with `crash:3` as well at n=13. With four liars it ended 25% over
the best known, and it mostly missed two-step protocols at n=4f. A prototype that annealed crowds of like nodes brought the first two to about 160 s, as a third search that took its starts from
the role search. The aim was 110 s, with two searches.

All times are CPU seconds on a busy 32-core machine. Most comparisons are of 6 to 18 runs, so a difference of one or two messages in a mean is noise.

## Attacks as counts

| Option | An attack is | Outcome |
|---|---|---|
| The prototype's | For each of four cohorts in each crowd, the faulty messages of each signal that it gets: 3 KB | Exact. Its proof has to divide each crowd into cohorts at every leaf, so most proofs were cut short |
| **Counts** | For each signal, how many nodes are helped to send it: 227 bytes | Chosen. The help adapts to an edit, and whole proofs are cheap |

Counts ignore that a message which helps one gate of a node also helps its others. The replay puts that back for pairs of gates. I tried it on the records: of 18 that
were still right after conversion to crowds or too slow for the checker to say, it proved 17. The proofs took 0.01 to 0.25 ms up to three liars, and 12 ms for five.

## Each change by itself

| Change | Without | With |
|---|---|---|
| A whole proof of every gain. I had guessed that short audits would do, and the walk sank into wrong circuits | After 1 s: 117.8 for the two models at n=13 | 99.8. The audits grew in the same step, and larger ones alone gave 105.2 |
| The edit `hear_least` | After 1 s: 97.5 there, and 149.0 for three liars at n=16 | 93.2 and 143.1 |
| More climbs, in groups with two to five spare nodes for each fault | After 1 s: 125.0 for three liars at n=13 | 120.7 |
| Staged draws, in groups that large | After 1.5 s: 165.9 for three liars at n=20; 228.8 for four at n=16 | 160.0; but 237.8, so a third of the draws stay plain |
| Hurrying a slow circuit, ranked by how many silent nodes its fast path survives | No two-step protocol at n=4f in 6 s each, for two, three or four liars | 0.15, 0.9 and 1.0 s |
| Fitting the hurry's constants. Nearly all of its edits are now new one-signal terms and changes of a count, made one at a time | 1 to 3 s for four liars | 0.02 s, and the same for five |
| Coarse first excursions | A ring for `crash:3` at n=28 in 41 ms; first answers of 10.5 lines | 16 ms; 9.0 lines |
| Few climbs and nearly free crowds | 78 at n=16: none in 90 s | 41 s (2 finds) |
| Few climbs and long, cool descents | The same | 27 s (3) |
| Few climbs and a reward for signals that count twice | The same | 21 s (4). With a price on them instead, they changed nothing after 1 s |
| Those three, drawn more often as the archive ages | | 17 s (9) |

Two fits of some 60 constants by an evolution strategy, of three minutes each, mostly moved within their noise. The first showed that climbs belong in larger groups.

## Finds that the checker can decide

The first version handed over circuits of eight or nine crowds for six to twelve faults, and a benchmark that proved them all ran for ten minutes. Merging crowds afterwards
hardly helps: it removed at most two, and none from most of the hard ones. Over 48 finds, the checker took 0.3 to 900 µs for each state of the walk's own proof, and most with many crowds and liars.
So the walk now abandons a circuit whose proof is too long. That also removed all the code for partial proofs, and for going back past a best that turns out to be wrong.

A limit on states alone was too strict for few crowds and many faults: 403 for `byzantine:3,crash:3` at n=19 took 1.6 s, against 0.19 s with a limit three to four times as high. The limit is now higher, with a fee for each
placement. It is still a rough guide. Of 12 finds with four or five liars after 3 s, five were proved within 1 s, five in 2 to 4 s, and two not within 6 s. One of those had 119 lines, from signals that count twice,
which have since become dearer with many faults. Checks also took half of such a search's time, so the referee now rests after a slow one.

## What failed

| Idea | Result |
|---|---|
| A ladder that searches for one liar fewer and scales up, as the prototype did (`benchmarks/alternatives/crowd_ladder.py` is a short form of it) | After 2 s, with and without: 223.4 and 221.3 for four liars at n=16, 407.3 and 408.1 for five at n=24, 150.8 and 149.7 for three at n=18 |
| Solving a smaller group in the same run, by a toll on a start's last sender and a preference for small cores | 55.4 against 54.7 for two liars at n=11, and 50.7 against 50.3 at n=10 |
| Giving each new start three more excursions at once | Level on four requests, and worse on two |
| Splitting crowds five times as often or more | 79 at n=16 in 11 s, against 0.4 s |
| Emptying the archive 16 times as soon; twice the heat | No gain |

I did not try SAT repair or replica exchange.

## The roofline

At n=16 with two liars the walk tries 0.9 to 1.5 million edits a second, and replays about one in two. Replays take 39% of the time, normal forms 12%, drawing and pricing 9%, proofs 10% and Python under 10%.
The machine has no cycle counters, so the floor is an estimate. A replay of ten crowds is about 700 loads and additions of 64 bytes, which is 0.1 µs at two a cycle. It takes 0.7 to 1 µs, probably in loops of
unpredictable length. So a replay is 7 to 10 times its floor, but one that cost nothing would make the search only 1.6 times as fast. I left it, since the choice of starts and prices gave far more.

## Correctness

Under the address and undefined-behaviour sanitizers, 1,773 random requests from n=1 to 32 gave 3,786 finds. The checker, with 0.2 s for each, failed none. That run showed one bug: in a group of two, the replay
took one node's two possible deliveries for a violation of consistency, so the one-step protocol was never found.

## Results

One whole searcher, with no seeds. The release and the prototype ran earlier on the same machine, and not in turn with it. The per-node search also improved meanwhile.

| Request | Release 0.5.0 | Prototype | Now |
|---|---|---|---|
| 78 for `byzantine:2` at n=16, in runs of 8 s | | none in 240 s | 45 s a find (5) |
| 89 with `crash:3` too at n=13 | | none in 240 s | 12 s (9) |
| Three liars at n=13: mean and best of ten after 3 s | 125.3, 123 | 130.3, 124 | 121.1, 119 |
| At n=16 | 147.4, 143 | 147.4, 139 | 138.4, 134 |
| Four liars at n=16 | 258.8, 256 | 240.5, 239 | 228.6, 213 |
| At n=20 | 293.7, 292 | 290.0, 284 | 253.0, 240 |
| Five liars at n=24 | 451.5, 449 | 436.6, 410 | 413.0, 395 |
| Two steps, three liars at n=12: runs answered, and the best | 2, 227 | 4, 221 | 10, 207 |
| Two steps, four liars at n=16 | 2, 451 | 2, 451 | 10, 435 |

These count finds that the checker had not decided in its 0.25 s, which were over half of ours from four liars on. On the held-out half of `benchmarks/data/drawn.txt`, the median time to a tight budget fell from 0.04 to 0.01 s,
and to a close one from 0.22 to 0.07 s. Some rings were 20 to 80 ms slower, and three close budgets with five or six faults were about three times as slow. The tuning half showed the same,
and after that terms that need one message were joined and crashers raised the limit on proofs.

For two liars, teams of six beat the stored records with 69@2 at n=8 (75) and 54@3 at n=9 (55). With `crash:3` too, 6n+10 now takes six steps from n=11, and 6n+11 five. Nothing got below 5n-2 in about 360 CPU seconds at n=16.
