# Live runs that can fail, and do not flake

This is the design of 0.3.0. The [drills](live-drills-side-by-side.md) and [the way that an act ends](live-run-cost.md) have changed since.

## The problem

A live run follows every request, so it must take a second or two on a loaded machine. It must never accuse a
right protocol, because that withdraws it. And a run that cannot catch a wrong one is worth nothing.

## Knowing when it is over

Validity and totality are about the end of a run. Waiting a fixed time is either slow or wrong under load. The
harness polls every node instead, until two rounds agree that all are idle, all frames between living nodes are
acknowledged, and all connections to dead ones have closed. A deadline only ever gives `unfinished`.

Nodes are forked from one process that has imported the runtime: sixteen are up in 0.4 s.

## Catching wrong protocols unaided

A process can be killed once, but a run can hold hundreds of instances. Version 0.1.0 drew a plan for each of a
liar's broadcasts, and delayed messages at random. Its test of a wrong echo quorum at n=5 failed one run in five,
and the cap on attacks was raised from 256 to 640 without a measurement. Counting the violating instances in 20
runs of one seed showed the cause:

| Attacks | Violating instances in a run | Runs with none |
|---|---|---|
| 256 | 0 to 3 | 7 of 20 |
| 640 | 1 to 9 | 0 of 20, but 2 of 40 over other seeds |

The same plans gave other results each time. The attack needs two camps of an exact size, which a draw seldom
gives, and neither camp may hear the other before it has taken its lock, which was left to a race. More attacks only
thinned the tail, and not at all in a large group, where messages set the cap: at n=16, 39 of 40 runs confirmed
that protocol.

Longer delays between the camps would have depended on the load. Drills remove the race instead. A rule tests one
value and only turns true, so while one value travels, the order of messages cannot matter. A drill lets value 1
reach some nodes, then value 0 reach all, then value 1 reach all, each until the group is quiet. Instances are
independent, so any node can play a liar or a crasher in one, and each drill has its own placement. All share one
stream and skip the disk, so 560 of them cost about what 250 of the old attacks did.

As the outcome is a function of the plan, we could tune the plans on a model of the drills, in 11 s for all 522
failed protocols of the known answers:

| Plans | Caught |
|---|---|
| Each node hears its camp's value first | 460 |
| Who hears early is drawn for each type, and some may not deliver early | 472 |
| Deliver steps come last, and the liars favour the same nodes with every type | 480 |
| A crasher may side with either camp | 485 |

Then with real processes, on a 32-core machine at a load of 20 to 60:

| One plain run each | 0.1.0 | With drills |
|---|---|---|
| 11 wrong example cases, 40 seeds | 399 of 440 | 440 of 440 |
| The 522, on which the plans were tuned | 442 | 484, and 483 with the last change |
| 300 failed near misses that were not used for tuning | 281 | 283 |

The last row says that the gain is in dependability and in exact thresholds, more than in reach.

A run did not get cheaper. At n=16 its 4 CPU-seconds are spread over start-up (1.0), the calm (0.4), the drills
(0.9), the storm (1.0) and the repair (0.6). The foundry's own runs get a lower priority instead.

## Letting the checker steer

At first the plain run stayed blind on purpose, as the one piece of evidence that owes nothing to either checker. But it said
`confirmed` for 17 of those 300 wrong protocols, and whoever runs `live` on a file of their own takes that for a pass.

| Option | Outcome |
|---|---|
| More drills | Not built. Tuning them had moved the held-out figure from 281 to 283 |
| Report `violated` on the checker's word | No: the outcome must be something that the nodes did |
| Blind attacks first, then a second run along the checker's trace | Two runs and two sets of logs in one folder, for the same outcomes |
| Ask the checker first; follow its trace if it has one, and otherwise attack blind | Chosen |

A protocol that the checker passes gets the very run that it got before, so that evidence is as independent as it was. On 300
new failed near misses, picked by the re-checker, the plain run caught all 300 and `--blind` 290.

A limit on the check alone would either confirm a wrong protocol with a large space, or keep a right one waiting for minutes.
So after 500,000 states the re-checker is asked. It gives no trace, but says in about a second whether one is worth waiting for.

## What went wrong

- The planted bug "goes quiet after delivery" was confirmed. Random delays of a few milliseconds almost never let
  a node deliver before it hears from the origin. Longer delays would have depended on the machine's load, so in
  the calm act one node now hears from the origin only after the rest is quiet.
- A wrong protocol delivered a forgery in an origin's own stream, the origin saw more confirmations than it had
  sent, and it crashed. The run came out `unfinished`, as it should. Had that node been a faulty one, its crash
  would have passed for an injected fault, so a traceback from any node now spoils the run.
- An independent check got `confirmed` for a protocol with no rules under `crash:4` at n=4: every node was faulty,
  so the audit had nobody to judge. One node now stays correct, and the calm act judges all of them.
- The repair act accused `eager` at n=3 with two liars of not catching up, where too few honest nodes are left to
  vouch for anything. It is skipped in such groups.
