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

RESULTS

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
  There the annealer gets a fifth of the time, which costs the walks up to 8% in price after 5 s.
- **The built start is still shipped,** for that reason and because it gives a first plan in 0.2 to 0.9 s. The annealer has no outline of rounds, but its four kinds of signal are knowledge too.
- **A run that has lost its quorum** is several messages from having one, and often stays so.
