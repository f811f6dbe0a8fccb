# Drills side by side, one to a bit

## The problem

At n=16 the drills of 0.3.0 were about 660 single broadcasts, for 0.9 of a run's 4.4 CPU seconds. They covered 48 of
the 120 placements of two liars. That was enough while protocols had a few roles. With one role a node, every
placement is a different attack.

## Options

| Option | Cost at n=16 | Outcome |
|---|---|---|
| As before, with a second run after the answer that covers the rest | About 0.9 CPU s for each 660 drills, and a new kind of job | Not built. Covering 560 placements of three crashers even once gives each a single plan |
| The same drills through the new runtime | More still: each vote is saved and carries a receipt | Not built |
| Screen many plans in the conductor, and play the worst on the nodes | | Not built. The coverage would be of a simulation, and two mechanisms would do one job |
| **One bit for each drill, in the nodes** | 0.1 to 0.2 CPU s for 8,300 to 8,600 drills | Chosen |

A rule only counts senders, so it can be evaluated on Python's big integers: a message is a type, a value and the set
of drills in which it is sent, and "at least k of these senders" is a running tally of masks. The number of frames no
longer depends on the number of drills. So every placement is covered before the answer, and no second run is needed.

The price is a third evaluator of the rules, beside the step function and the checkers. A test plays single drills of
120 known cases on `core.step.Node` and demands the same deliveries. The acts still run the deployed step function.
The old drills ran the real engine, but skipped the ordering layer just as these do.

## Plans

The old planner drew each drill with Python's `random`, which would now cost more than the drills. The new one draws
for all drills at once. Each node has a 4-bit rank of favour in each drill, and a faulty node helps those below a drawn
limit. That keeps the helped sets nested across types, and makes every size of set equally likely, which replaces the
old sweep over sizes. Each node draws the shared part from the seed, so only the placements are sent.

| Plans, played in one process | Of the 522 known failures | Of 400 near misses used for tuning |
|---|---|---|
| 0.3.0 | 485 | |
| **The first draft** | 512 | 392 |
| With a further style, "help exactly one node" | 509 | 391 |

The extra style was meant for the misses, which are nearly all of totality and need a chain of single receivers. It
took more drills from the other styles than it gave. More drills do help, slowly. Of the 22 hardest cases, 8,200 drills
miss 17, 16,400 miss 13 and 32,800 miss 10. We kept the smallest, because every request waits for a run.

With real processes, one blind run each, on failed near misses that nothing was tuned on:

| Near misses | 0.3.0 | Now | Caught by 0.3.0 alone |
|---|---|---|---|
| 400 of protocols with roles | 380 | 396 | 1 |
| 300 more | 288 | 297 | 0 |
| 300 of the per-node records | 278 | 292 | 2 |

## What went wrong

The first version evaluated every rule and rebuilt every lie whenever a frame came, and sent lies to nodes whose rules
never count them. Lies now leave once, in the first phase, and only for listeners.
