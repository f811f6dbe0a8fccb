# What a live run does, in detail

[The manual](../../docs/live.md) gives the outline, and calls the acts *phases*. This entry lists each attack, and each way in which the nodes of a run differ from deployed controllers.

## Blind attacks

A run has two parts. *Drills* are short fault scenarios that attack the protocol, and four longer *acts* attack the whole controller. `--seed` picks the
attacks, and the nodes that are faulty in the acts. At least one node is always correct.

A faulty node may end only when the run tells it to. If it or its machine is lost at any other time before the last audit, the run waits for the
machine and begins again with the same seed, up to three times in all and within the same `--time`.

The report's `faults` names only the kinds of fault that happened. A node logs a lie when it has sent one, and a lost, delayed or
reordered vote when there was one. `silence` counts once a liar has ignored a vote that its rules would act on by sending. A `fork` counts once an honest node has met it. So the list can differ between runs.
A model with liars is confirmed only if an honest node's own log shows that a lie reached it, and one with crashes only if a node was killed.

### Drills

A drill is a single broadcast with its own *placement*, which is a choice of the nodes that lie and those that crash. The liars
send conflicting values and help only some nodes, the crashers lose messages, and some nodes hear one value before
the other. A run has 8,000 drills or more. Half go through every placement, and the rest repeat those that are
likeliest to do harm. If the model allows n - 1 faults, the placements of n - 2 are drilled too. The report gives their number as `drills`, and the coverage as `placements_covered` and
`placements`:

```
8,296 drills covered 120 of the 120 placements of the faulty nodes
```

The drills run side by side in the node processes, and their messages cross the controllers' connections. Each node
applies its rules to all the drills at once, so they do not pass through the controller's ordering layer. A seed
always gives the same drills with the same results, however busy the machine is.

### Acts

The acts use the controller as it is deployed: programs broadcast, and log what is delivered to them. A *vote* is one message of the protocol,
and an *instance* is one run of it. [The controller's rules](../../docs/internals/controller.md#the-life-of-a-broadcast) define the other terms.

| Act | What happens |
|---|---|
| Calm | Three nodes broadcast, and for each, one node hears from the origin last of all. The messages are counted. |
| Storm | Votes are reordered, and some are held back until all else is quiet. One node is paused, and one is cut off from three peers. One origin broadcasts more than its window holds. Payloads include a repeated one, an empty one and one that is too large to travel inside a vote. |
| | Liars send conflicting values, forge and replay values of honest origins, lie about their progress, pose as other nodes and flood their peers. One signs two broadcasts for one slot. |
| | Crashers lose some of their votes, and are killed in the middle of a frame. |
| Change | One node is given a new certificate. The group changes epoch under traffic, while one node is paused and one is cut off. A liar then sends some nodes a new broadcast in each epoch, which all must deliver or none. |
| Repair | The crashers start again with a current, an old or an empty disk, and at least one has lost its disk. Without crashers, an honest node replaces one liar. |

A deployed controller makes up for many faults of a protocol, and a live run must not. So these things differ:

- **Only the protocol can deliver in the first two acts.** Each node is given everyone's first stream. None sends a status or takes an offer, and the logs are audited
  before the change of epoch, which would spread anything. Each instance must then be finished as the proof says.
- **Signatures are checked only if the protocol says `signed`.** Otherwise a forgery reaches the protocol's rules as if its origin had signed it.
  Under a signed protocol, liars also move true signatures to another slot or lane, and after the change to the origin's next stream. A node that counts any such vote breaks `integrity`, whether or not it did harm.
  In the drills, liars then have a second value only if the origin lies. On a network, each origin's own plan decides.
- **A liar that is caught forging is still heard,** so that its other lies reach the protocol.
- **Each node's clock stands still** until every frame has arrived and every node is idle, and then it jumps. So a run
  never waits for a timeout, and a busy machine makes it slower but never ends an act early. Something that is lacking counts
  only once every timeout has passed.
- From the change on, a node reads its frames in rounds, which saves most of the statuses.
- An origin's window is small, so that a few broadcasts fill it. A node that will never read its disk again keeps its state in memory.

[`chaos controllers`](../../docs/internals/chaos.md#controllers) tests real disks, timers and signatures.

## Following a trace

Messages cross the real links but wait at the receiver until the trace takes them, and a node refuses a step that
its rules do not allow. Then the crashers are killed, the trace's cut pairs are disconnected, the correct nodes run on freely, and the same audit reads
their logs. A trace that is not a counterexample to the file is bad input.

The search for a trace takes milliseconds as a rule, and `--time` at most. Past 500,000 states it asks the
re-checker, and goes on unless that verifies the protocol. The report's `checked` is what they said, or null if
they were not asked. A cluster's own runs are of proven protocols, so they are blind and ask no checker. From Python, that is `proven=True`.

## Plans on a network

```sh
rbfoundry live testbed/data/networks/ring-15.json --network testbed/data/networks/ring-15.toml --fault byzantine:1,outage:1@site
```

With `--network`, the file is the saved answer of a [search for plans](../../docs/networks.md), or one plan with its `--ranks`. `--fault` may be repeated.
Nodes connect only where they have a link, none relays for another, and each frame waits for its link's delay. If no model has liars or cuts, links on which no rule sends stay unconnected. The time that this takes is added to `--time`.

- Each distinct plan is drilled under every placement. A cut pair carries nothing in half of its drills, and some of its messages in the rest. The drills' messages are not delayed, since timing has no effect on them.
- In the calm, every origin that has a plan broadcasts, and the nodes add up the prices of the votes that they receive. A total other than the plan's `price` is the violation `cost`.
- Each fault model has a storm of its own, on new nodes, under one of its largest placements that leave an origin correct. Every origin broadcasts again there. The connections of the placement's cut pairs are reset before it, and stay down. A liar without a plan cannot fork or send conflicting values there. The drills still have lying origins, and they alone have a kind of fault that cannot leave an origin correct.
- There is no change and no repair. Those acts test the controller and not the plans. So after the storm, validity and totality are judged for each instance, and not for the sets that the programs got.

The report's `storms` gives each one's `models`, `liars`, `crashers`, `cut` pairs and `faults`. The logs of the second are in the folder `storm-2`, and so on. The report also gains `prices`, by origin, and `nodes`, which names the nodes in the order of their numbers. Each finding names its `origin` if it has one, and `messages` is the mean over
the origins. If the checker fails one of the plans, or `--trace` is given, only that plan is run, and `prices` is empty. A proof lets a liar write to any node, so a trace's liars
get the connections that it needs. In blind attacks they write only to their neighbours.

A cluster runs each answer's plans by itself. It shortens all delays alike until none is over 5 ms, and `speed` is the factor. From Python, use `rbfoundry.live.run_plans`.

## Node processes

A caller with a single thread has the
nodes forked from its own process. Any other pays about 0.2 s for a new interpreter. A `LocalHost` that is
given as `hosts` keeps the processes that a run has not killed for two minutes, and starts the next run's controllers in them, with new keys, ports and folders. A cluster's
workers get the same saving from one lasting *runner* for each run that is under way on their machine.
