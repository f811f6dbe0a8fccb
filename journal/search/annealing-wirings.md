# Annealing who hears whom

## The problem

The [walk on networks](search-on-networks.md) missed the best known prices by 8% on `mesh-12-outage`, 17% on `mesh-12` and 37% on `ring-15`, with 32 searchers of 9 CPU seconds. It starts from a dense
circuit in the outline of Bracha's protocol, where an edit takes 15 µs, and spends its time getting thin.

The best known plans have little in them. Nearly every gate is one of four: pass on one message from another site, vote on the origin's word, relay on two messages, or deliver on all but two. The counts follow
from the senders. So the walk searches over many things that need no search, and a move of one message must be matched by edits of two or three gates.

## The design

The annealer searches over the messages alone. Each node has one signal of each kind, and its rule is *derived*: it is every set of inputs that no forgery can bring about. A forgery is a set of liars and, if the origin
is one, a largest set of voters that is no quorum. There are 21 of them on `mesh-12-outage` and 300 on `dual-hub-16`. Integrity and consistency then hold for every wiring. Validity and totality are soft
constraints, with a weight for each known scenario that grows while it wins.

The first run, with untuned numbers and voters that I had picked, reached 530 on `mesh-12-outage` in 3 CPU seconds. The walk's team had needed 288 for 563.

## Results

`python -m benchmarks.search.networks known --seeds 1`: one run of 30 searchers with 8 CPU seconds each, or 2 for the last four rows. The walks alone had 32 searchers of 9 s.

| Network | Limit, ms | Best known | The walks alone | Found | Within 5%, s | Longest proof, s | Most lines |
|---|---|---|---|---|---|---|---|
| `mesh-12` | 66 | 666 | 777 | 618 | 0.75 | 0.13 | 119 |
| `mesh-12.fast` | 34 | 2324 | 981 | 665 | 0.25 | 0.23 | 139 |
| `mesh-12-outage` | 47 | 522 | 563 | 547 | 1.5 | 0.07 | 89 |
| `mesh-12-outage.fast` | 34 | 599 | 622 | 539 | 0.75 | 0.07 | 97 |
| `ring-15` | 37 | 501 | 687 | 492 | 3.25 | 0.52 | 179 |
| `dual-hub-16` | 74 | 798 | 817 | 803 | 1.5 | 0.09 | 112 |
| `dual-hub-16.fast` | 50 | 814 | 841 | 826.5 | 4 | 0.05 | 91 |
| `hard-ring-16` | | | 493 | 439.1 | | 0.10 | 115 |
| `triangle-9` | 61 | 284 | 284 | 288.7 | 0.5 | 0.03 | 62 |
| `triangle-9.fast` | 50 | 285 | 285.7 | 291 | 1.5 | 0.07 | 62 |
| `pair-8` | 14 | 78 | 78 | 78 | 0.25 | 0.01 | 25 |
| `vendors-12` | 16 | 87 | 87 | 87 | 0.5 | 0.02 | 37 |

Drawn networks 24 to 35 were held out, and had 16 searchers of 4 s, with and without the annealer. Number 31 first crashed, on a built start that counted a signal which nobody sends, and was run again after the fix.

| Network | Faults | Bound | The walks alone | Found |
|---|---|---|---|---|
| 28, mesh | `byzantine:1,crash:1@site` | 754 | 1346 | 1042 |
| 31, vendors | `byzantine:1@vendor,crash:1` | 185 | 780.5 | 477.1 |
| 32, mesh | `byzantine:1,outage:1@site` | 454 | 853.9 | 726.1 |
| 33, ring | `byzantine:1,outage:1@site` | 456 | 1030 | 749.1 |
| 35, vendors | `byzantine:1,crash:1@vendor` | 417 | 724.8 | 659 |

The other seven changed by at most 1%. Both checkers together took under a second for each plan, but for one of 215 lines on number 33, which took 7.9 s. The search does not try the re-checker.

## What each change gave

Figures are geometric means of price over a reference, for single runs of 1 to 2 CPU seconds on four to six networks, with three or four seeds each. A run that proves nothing counts at its price and a fine.
The machine's load was 20 to 75. Differences of under 4% mean little, and that is most of them.

| Change | Before | After | Kept |
|---|---|---|---|
| Edits aimed at a node that a scenario leaves out, with other dear edits refused unseen | 1.234 | 1.195 | yes |
| Edits aimed at a node that delivers too soon | 1.125 | 1.101 | yes |
| At the end, pressure on the weights' growth and not on the weights | 1.195 | 1.149 | yes |
| Up to eight exact searches in a row while they find flaws | 1.195 | 1.191 | yes |
| Low weights while it is hot | 1.195 | 1.299 | no |
| A start in which few nodes hear the votes | 1.195 | 1.206 | no |
| A run four times as long | 1.101 | 1.027 | |
| Three reheatings to half warmth, in the same time | 1.101 | 1.028 | yes |
| The same, to nearly full warmth | 1.101 | 1.045 | no |
| Edits that add several votes or messages at once | 1.087 | 1.097 | no |
| A lane's weight multiplied by the votes and deliveries that it lacks, in place of a fixed fine for each | 1.169 | 1.172 | yes |
| A toll of 3 heats on each message, not 1.5 | 1.172 | 1.154 | yes |
| Seven generations of 72 runs over 29 numbers | | about 2%, and the ring proved more often | in part |

Reheating is as good as a long run, so workers can go on from each other's plans. A plan comes as text, and `wirings.read` guesses each signal's kind from its gate. I did not measure that, the replacing of a
voter, or the edit that forwards a message, by themselves.

**The exact search works backwards.** Branching on signals that can fire now took 123,000 to 466,000 states for three ring wirings. Branching on what a delivery still needs took 41,000, and 29,000 with the most read
signal of a correct node first. Deciding all the strong signals first took 136,000, and a look ahead saved a third of the states but no time overall.

**Two bugs hid as noise.** For a while an accepted edit left the old penalty in place, and thirteen comparisons all came out at 1.4 to 1.7. And 44% of the flaws that the exact search found could not be replayed,
since it let a faulty message set off one of a node's rules and not another, or let a signal support itself. I had counted that in the first run and passed over it. It is now none in 3,000.

**A forgery was missing.** The largest sets of liars that spare the origin are not just the listed ones without it: the rest of the origin's own vendor can lie too. The checker failed every such plan.

## Plans that the checker could not prove

Half of the first plans were inconclusive after a second, and one after six minutes. Derived rules are irregular, and the checker's sweep gave up on a node with over 16 sets of senders. With room for 32, the ring's
plan of price 492 takes 2,151 states, where 198,000 were not enough. A toll on the size of the rules, and dropping the terms that a plan can do without, keep most plans under that. Still, on the ring
most early plans need over a second. So the search now refuses an improvement that the checker does not verify in 0.7 CPU seconds, where it used to hand it over as oversized. Plans are no shorter than the walk's.

Many of those are not hard. Of twelve that the checker left inconclusive, five took 0.2 to 0.6 s once it was made to sweep: its samples had chosen another order. Five ran out of the sweep's batches or wires. A toll six
times as high on locked signals changed nothing. The checker now prefers a fair sweep when there are over 100 rules, and then verified 7 of 12 other such plans in 0.35 to 1 s.

## Sharing the time

On a real cluster `ring-15` was 22 to 195% over, and `dual-hub-16.fast` 13 to 32%, before the flaws could be replayed. Besides that, five runs with no proof cut the annealer's share to a fifth,
and six drafts of a built start could go before it. Now only large votes count as failures so soon, and the annealer runs between drafts.
With those, and a longer quench, 24 searchers of 4 CPU seconds reached 513 and 511 on the ring, and 845.5 and 855 on `dual-hub-16.fast`. From a spoke, nine votes of twelve
had the origin's site-mate, which is far from all else. Voters are now drawn by their distance from all nodes too, which took that 855 to 835. The ring then got 516. The tables above are from before these changes.

## The roofline

| | The least that it could take at 3.4 GHz | Measured |
|---|---|---|
| A replay of 512 scenarios | About 1,500 vector steps: 0.5 µs | 8 µs |
| A state of the exact search | About 30 table look-ups: 0.03 µs | 0.25 µs |
| An edit that is derived and tried, with one liar | 1 µs | 15 µs |
| The same with 8 voters and 15 inputs | 5 µs | 70 µs |

Replays take 55% of the time. Each step of a decision diagram waits for the store of the last, so two blocks side by side might cost little more than one. I did not try it.

## What still fails

- **Dense problems.** With `byzantine:2` and `crash:3`, three liars, or two liars and a site, a run accepts only about 1,500 edits. With the first model it ends one to five flaws from right, often at 55 to 90% of
  the walk's price, and seldom closes the gap. Harder weights, longer endings, deeper audits, 16 inputs and starting from a built circuit did not help, though the last two were tried only while the penalty was stale.
  There the annealer gets a fifth of the time.
- **One searcher gains less than a team.** On 80 varied problems with 20 fault models, 5 CPU seconds gave prices 2.4% lower on average. Most with one liar and a site fell by 13 to 37%. Twelve rose by 4 to 33%, and one with
  two liars and a site, which had only a plan that could not be proved in time, got none.
- **The built start is still shipped,** for that reason and because it gives a first plan in 0.2 to 0.9 s. The annealer has no outline of rounds, but its four kinds of signal are knowledge too.
- **A run that has lost its quorum** is several messages from having one, and often stays so.
