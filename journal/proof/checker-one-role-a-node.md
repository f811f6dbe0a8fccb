# Checking protocols with one role a node

## The problem

The search now proposes protocols in which every node has its own rules, and each waits for its proof. The checker
owed its speed to interchangeable nodes, and these have none. Of the 32 records, two took 2.5 s (321,301 states) and
0.56 s (142,560). `testbed/check/irregular-n16.rbp`, which is Bracha with a few nodes left out of each set, was
inconclusive after 41 million states.

The test set was the records, 96 of them with listeners, that file, and 18 random walks at n=16 from Bracha, Imbs-Raynal
and `arx-4f`. Times are CPU seconds on a busy machine, and vary by a third from run to run. Counts of states are exact
unless they are called estimates.

## What each change gained

| Change | `n8-76-at-2` | `n9-89-at-4` | `irregular-n16` | The 19 irregular ones: undecided in 1.5 s |
|---|---|---|---|---|
| Before | 321,301 states, 2.5 s | 142,560, 0.56 s | over 41 million | |
| Sets of senders in place of vectors of counts | the same states, 1.2 s | the same, 0.18 to 0.3 s | | |
| Locks asked before the victim | 350,000 | 142,000 | | 15 |
| The question of rivalry alone | over 400,000 | 142,000 | | 9 |
| Peers for each group of rules, and merged rules, without rivalry | 273,000 | 142,000 | about 200,000 (estimate) | 7 |
| Both | over 384,000 | 142,000 | | 6 |
| Five orders, chosen by a sample | 53,539, 0.35 s | 71,960, 0.20 s | 16,325, 0.03 s | 2 |
| Deliveries after the fixed point, and limits folded away at compile time | the same, 0.26 s | the same, 0.14 s | | |

**Sets, not vectors.** The kernel kept one small count for each node and channel, so that a threshold was tested at 32
nodes in one vector operation. With one role a node every sender is its own channel and every rule runs at one node, so it
added up 16 vectors to learn one bit. Now a node's inbox is a set of senders and a test is one population count. The
rewrite was checked by its counts of states, which stayed the same on all 36 checks of the records. It has a price
where a rule runs at many nodes: Bracha at n=11 with `--reduce order` fell from 1.27 to 1.41 million states a second to 0.96 to 1.05,
and a whole check of Bracha at n=16 rose from about 0.5 to 0.6 ms. Those protocols have few states unless reductions are switched off.

**Peers for a group of rules.** The old argument swapped two nodes' steps for one group of tied rules, but demanded that
the nodes be alike everywhere. It never used that. In `irregular-n16` no two nodes are alike, and yet nearly all are
alike as voters.

**Rivalry.** We first blamed the order, and expected asking about the last sends first to settle Bracha's totality in
200 states. It stayed above a million. While value 1 might still take a READY lock, no node is obliged to amplify, and
ruling that out means going through the ECHO vote again for every set of READY senders. One question, "does value 1 take
any READY lock?", turns that product into a sum.

## No order wins

Estimated states of the branch in which a lying origin leaves a node out, in thousands:

| Protocol | Plain | Rivalry | Influence | Influence and help | Downstream |
|---|---|---|---|---|---|
| `n8-76-at-2` | 201 | 421 | 128 | **47** | 1,675 |
| `n9-89-at-4` | 110 | 116 | **58** | 73 | 206 |
| `irregular-n16` | 166 | **16** | 376 | 367 | 270 |
| A walk from Bracha | 3,026 | **4** | 28,270 | 28,270 | 45,326 |
| A walk from `arx-4f`, 3 liars | **725** | 80,937 | 1,166 | 1,228 | 196,037 |
| Another, 2 liars | 89 | 217,310 | **3** | **3** | 780,908 |
| A walk from Bracha, 2 liars and a crash; the origin does not lie | 5,490 | 5,490 | 10,404 | 6,762,114 | **202** |

Seven other mixtures of these were estimated too, and none was ever much better than the best of the five.

| Way to choose | Why, or why not |
|---|---|
| One order for all | Each loses by a factor of 100 or more somewhere. |
| Look ahead: try both answers to every open question, and ask the one that closes most | 2 to 5 times fewer states on the two hard records, at 2 to 5 times the cost of each. The records' geometric mean rose from 7.0 to 9.4 ms, and 17 of the 19 irregular ones were undecided against 15. Not kept. |
| Weigh a send by how near each test is to its threshold | 13 variants; the best took 98,000 states on `n8-76-at-2`, against 53,000. Not kept. |
| Choose the victim first | Slower with each of five orders: 13 ms against 7.8 with the plain one. |
| Race the orders, or learn from dead ends | Not built. Successors would depend on more than the state, and `states` on the number of shards. |
| **Estimate each order from a sample** | Kept. It needs no trust, and is a function of the protocol alone. |

The estimate follows a beam of states down the tree, each standing for those left out at its depth, as in Knuth's
estimate of a backtracking search. The first version sampled evenly, was wrong by a factor of 3.9 (root mean square, with
beams of 12 to 23), and picked a 201,000-state order for the hardest record. Preferring states with many open questions brought
that to 2.8; the square of their number did as well as the cube, and a little better than the number itself. Orders that are within
a factor of 6 of the best are then sampled again with a wider beam.

## What is left

- `n8-76-at-2` has 73 rules on 8 nodes, and half of its time goes to the three fixed points of each state. A child could
  often reuse its parent's `forged`, for perhaps a tenth, at the price of a cache in trusted code.
- Of the 18 walks, one from Bracha under `byzantine:2,crash:1` is estimated at 22 million states, and one from `arx-4f` under
  `byzantine:1,crash:1` takes 3.2 million. Placements are still counted by whole nodes, so each has 210 or more that differ very little.
- The sample sometimes picks an order that is three or four times the best, as on `n8-76-at-2` grown to 28 nodes.
- The earlier comparison of variants (`checker-states.md`) patched lines of the old kernel, and was removed with them.
  `check(order=...)` forces an order, and `--reduce` switches the reductions off.

## The differential run

The run now includes edited records and irregular textbook protocols, and forces a second order on every case. Walks alone
cost about 90 ms for each distinct case, because a walk re-checks its repeats too, so 64% of the cases became neighbours of the
walks' small passes, at 13 ms each. Of 209,997 cases, 850 reached the checker's cap of 300,000 states; on a sample of 600 the
earlier checker reached it 18 times and this one 6.

The run found no fault in the checker. It found two in the first answer-set re-checker: 12 time-outs on votes sent with
`next`, and one false pass at n=4, where a rule that can never fire closes a cycle. That case was a neighbour, not a
walk's, and the agreement rule made it inconclusive.

One planted bug, a sender that counts twice, stopped being caught after the rewrite: a set of correct senders cannot hold
one twice, so it now needs a crasher, and got a sharp case with one.
