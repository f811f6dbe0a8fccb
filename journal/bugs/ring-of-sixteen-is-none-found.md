# The ring of 16 with six links each gets `none-found`, although it has a plan

Status: fixed

Found by a sweep over graphs, which [the construction's entry](../search/construction.md) describes.

**How it showed.** Under "three crash, or two lie", each of 16 nodes has links to the next three on either side. Most searches ended without a plan.

**Cause.** A try takes about 1,000 steps, and none of the first four gave a circuit that fits a file.

- Two ran out of types at some node. Their voters included nodes on the far side of the ring, since the order of voters counts all nodes that lack a link as equally far.
- The others had 513 and 573 rules. Every trigger of the last stage was written twice, to relay and to deliver, which took 60 to 90 rules.
- A circuit that fitted, but was too large for the checker's sweep, was offered only when the next try had ended.

**Fix.** Under dense faults, every other try takes the closest of 16 sets of voters, as it did under a limit on delay. If the rules do not fit, a node that relays the last stage also tells itself, and delivers on that.
Those rules have the same price and delay. A waiting circuit is offered as soon as it is due.

| Tries | Fit a file |
|---|---|
| Before | 0 of 4 |
| With close voters alone, chosen greedily | 5 of 9 |
| With both | 11 of 11, of which 7 are within the sweep's 128 signals |

One such plan costs 3,940. The checker passed it in 1.1 CPU seconds, and the whole proof took 15.

**What is left.** A plan that only just meets a limit on delay or sends can still be missed. Nothing here changed that: the construction meets such limits by trying again, and no theorem says when a plan exists.
One origin of draw 30090 got its plan after 1,241 and 3,136 steps with two seeds, and none in 7,000 with a third. That seed is an expected failure in the same file as the tests below.

**Tests.** `test_a_ring_of_sixteen_with_six_links_each_gets_a_plan_in_a_few_tries` and the test before it, in tests/search/networks/test_construction.py.
