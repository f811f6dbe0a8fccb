# Proofs of the lower bounds

[The manual](../../docs/bounds.md) states the theorems for a group size, and defines f, B and C. This entry proves them, and states and proves those for networks. A *liar* is a Byzantine node, and a *crasher* is one that may crash.
`tests/language` proves a protocol at each bound that is met, and holds all the bounds against every verified protocol in the repository.

## Two facts that the proofs share

Call the messages of the run without faults *the script*, leaving out what nodes send to themselves. Its size is `messages`. A node's *writers* are
those that send it something in the script. Some of its scripted messages *suffice* if they alone, all with one value, let it deliver. That depends
only on the node's own rules. A node is *held* while it takes no step and nothing that it sent arrives. Links are asynchronous, so a correct
node can be held for any finite time.

**Nobody leaves the script unless a liar does.** A trigger that scripted messages make true is also true at the end of the run without faults, so
what it sends is scripted too. The liars below keep to the script.

**Holding f nodes stops nobody else.** If the origin is not among them, the others cannot tell them from silent faulty nodes, so validity makes
the others deliver. Only `on broadcast` prefers the value 0, so a lying origin can make them deliver 1 in the same way.

## No protocol

**Theorem A.** Divide the group into up to B liars, the origin included, and two sides of 1 to f nodes. Hold one side while the liars lead the other
to deliver 0. Then hold that side while they lead the first to deliver 1. This violates consistency.

**Theorem B.** Divide the group into a side of up to u nodes with the origin, and a side of 1 to f. Hold the second until the origin delivers.
Now the origin crashes, the rest of its side fails, and all their messages are lost. The second side never delivers, which violates uniform totality.

**Theorem C.** After 0 steps no message has arrived. With 1 step every node delivers on the origin's first messages alone. A lying origin gives
two nodes different values, and under a uniform model the origin delivers and crashes unheard.

## Any number of steps

**The spare-writer lemma.** *Let n ≥ f+2. If a set X of a node's messages does not suffice, its other messages have at least f+1 senders.*

It is enough to show that node j delivers without any set F of f other nodes. If the origin is not in F, let F be silent, and validity says so.
If it is, let F be faulty and behave, except that j gets nothing from F. Hold j until some other correct node has delivered. Totality then makes j
deliver.

**Theorem 1.** Let n ≥ f+2, and let j not be the origin. The messages of B writers cannot suffice at j. If they did, those writers could lie and make j deliver 1.
With an honest origin that violates integrity. With the origin among them, they hold j and lead the others to 0, which violates consistency. By the lemma, j has f+1 more writers.

If n ≤ f+1, then either n = 2 and one message is needed, or there is a liar and Theorem A applies, or there are only crashes. In that case the protocol
also survives n-2 crashes, for which we have just counted n-1 writers.

**Theorem 2.** The messages of b writers cannot suffice at the origin. If they did, those writers could lie to the origin alone, and it could deliver and crash
unheard. By the lemma it has f+b+1 writers, on top of those of Theorem 1.

### Uniform crashes

Here f = C, and n > 2C by Theorem B. There is only one value.

**The small-circle lemma.** *While at most C nodes have taken steps, the origin among them, none of them has enough to deliver.* Otherwise it delivers, they all crash, and the others hear nothing.

**Theorem 3.** Let w(j) be the size of the largest set that does not suffice at j. By the spare-writer lemma, the script has at least (C+1)n + Σ w messages. That is the claim for C = 1.

The origin's *first* messages are those that it sends before hearing from anyone. Let A be their receivers. If A had at most C nodes, we could hold them,
and the origin would have to deliver alone. So |A| ≥ C+1. For C ≥ 2, the circle of the origin and one node a of A shows w(a) ≥ 1. That is the claim for C = 2.

For C ≥ 3 we must show Σ w ≥ 2(C+1). *Second* messages are those that first messages alone cause. Let R be their receivers other than the origin, and let K be
the nodes that send one to the origin. Circles of three nodes show that being in A and being in R each add 1 to a node's w. The circle of the origin and C-1 nodes of K shows w(0) ≥ min(|K|, C-1).

- If |R| ≥ C+1, then A and R are enough.
- If |R| is C-1 or C, then |K| + |R| ≥ C+1, or holding both sets would leave the origin to deliver alone. So w(0) makes up what R lacks.
- If |R| ≤ C-2, let G be R with the origin. Deliver all first and second messages, and let G finish, but delay what else it sends to outsiders. Let J be the receivers of the
  delayed messages. Outsiders have only first messages, on which they neither deliver nor write to each other. If |J| ≤ C, holding J would leave some outsider with nothing more for ever, so |J| ≥ C+1.
  All that G sent to an outsider j does not suffice: otherwise j delivers, G and j crash, and the other outsiders are stuck. So being in J adds 1 to w, and A and J are enough.

**Theorem 4b.** With C = 3 and three steps we must show Σ w ≥ 9. A node delivers on messages sent by round 2.

- If |A| = 4, silence all of A but one node a. A message that some b sends by round 2 then needs only the origin, a and b, which is a small circle. The origin needs such a message, and so does a, beyond its first
  ones, and one is not enough for either. So w(0) ≥ 1, and w is at least 2 on all of A.
- If |A| ≥ 5 and |R| ≥ 4, the two sets give 9.
- If |A| ≥ 5 and |R| is 2 or 3, silence R. By round 3 the origin has only second messages. Two senders of them would make a small circle, so w(0) ≥ 2.
- If |A| ≥ 5 and |R| ≤ 1, silence R. By round 3 an outsider has only messages from G, which do not suffice, as in Theorem 3. So this case does not occur.

## Two steps

An *echo* is a message that a node other than the origin sends in round 1. Let E(j) be the nodes that echo to j. With two steps, **j can deliver on the origin's first messages and the echoes of
all but any f of E(j)**, since those f may be the silent nodes.

To count messages, give each node an account. It holds the echoes that the node gets. For a node other than the origin, it also holds one message that the origin sends it in round 0 or, if there is
none, all that the node sends. No message is in two accounts. Such a node's account is at least |E(j)|, and at least |E(j)|+1 if the node sends anything.

**Theorem 4.** Let C ≥ 2, since Theorem 3 covers C = 1. Leaving out C echoers must leave more than a small circle. So |E(0)| ≥ 2C, and |E(j)| ≥ 2C-1 elsewhere. An account under 2C would belong to a node j that sends nothing and delivers on
the origin and C-1 echoers. Those C crash, j tells nobody, and totality fails.

**The cut-link lemma.** *Divide the nodes other than the origin into L0, L1, P0 and P1, where each L has 1 to B-1 nodes and some P is not empty. In run x, only Lx and Px take steps, with the value x. The origin lies, and the other L lies to Lx. Then at most one of the two runs has a delivery.*

Otherwise play both, then let everyone finish, with all messages arriving but those between L0 and L1. Taking the origin and L1 as the liars, this is a complete run in which a correct node delivered 0, so P0 and P1 deliver 0.
Taking the origin and L0, they deliver 1.

**Theorem 5.** The group is small enough for each P to have at most f nodes. In run x, a node of Lx gets all its echoes but those of the other P, so it delivers. The lemma forbids that. For `byzantine:f` this is the bound n ≥ 4f of Abraham, Ren and Xiang (OPODIS 2021).

**Theorem 6.** By Theorem 5, n ≥ 2f+4. Let j and k not be the origin. The liars are the origin and one more node.

1. *|E(j)| ≥ 2f+1.* Otherwise f echoers suffice, one of which may lie. They make j deliver 0. Hold j and the honest ones, at most f nodes, and lead the rest to 1.
2. *At most one node has exactly 2f+1 echoers.* Suppose that j and k both do. If they share at most 2f, take L0 = {j} and L1 = {k}, put up to f shared echoers in each P, and put each node's other echoers in its own P.
   Both runs of the lemma then deliver. If they share all, the origin gives 0 to j and f echoers, and 1 to k and f others. The last echoer lies, and completes both counts.
3. *A node j that sends nothing has |E(j)| ≥ 2f+3.* Otherwise split its echoers into two halves of at most f+1, which the origin gives 0 and 1. Hold j while the others finish. Now one liar in either half
   can make j deliver the other half's value. As j sends nothing, the others cannot tell which happened, and in one case they disagree with j.

So every account but the origin's holds at least 2f+3 messages, except that one may hold 2f+2.

## Adding nodes

**Lemma 5.** *A protocol that is verified under `byzantine:B` or under a uniform model, with n ≥ f+B+1 and n ≥ f+2, grows by any number of nodes for f+B+1 messages each and at most one more step.*

Choose f+B+1 old nodes. Whenever one of their `deliver` rules holds, it also sends a new type to the new nodes, which deliver on B+1 such messages and send nothing.
One of those B+1 senders is not a liar. It could have delivered the value, and in these models its delivery would count, so all correct old nodes deliver that value.
Conversely, once they do, at least B+1 of the chosen nodes are correct and tell the new ones.

`language/resize.py` proposes this construction. It also proposes copies of a listener, or of another node's way of delivering, which save the extra step, and a count of f+1 out of 2f+1 for
the other models. The cluster proves each proposal like any other protocol, so no answer depends on this lemma.

## On a network

These theorems are about one origin's [plan](../../docs/networks.md#plans). A placement X has the liars L(X), and the faulty nodes F(X), which include the liars. It is
*honest* if the origin is correct in it. The first shared fact holds as it stands. The second becomes: if X is honest, holding F(X) stops nobody else.
No proof takes part of a placement for a placement, so all of them hold for `outage`.

X also has the [cut pairs](../../docs/networks.md#fault-models) C(X). To hold F(X) is also to hold every message between those pairs, which stops no correct node either.
So in N2, N4 and N6 a path that uses a pair of C(X) counts as meeting F(X), and in N3 a node that is cut from all of S counts as one of F(X). The proofs are the same.

| Theorem | When | What it says |
|---|---|---|
| N1 | Two honest placements' faulty nodes and a third's liars make up the group | There is no plan |
| N2 | One placement's faulty nodes and another's liars cut a node off from the origin | There is no plan |
| N3 | Always | Which nodes must write to each set of nodes, and so a lowest `price` |
| N4 | Always | A lowest `delay` |
| N5 | The faulty nodes of an honest placement and of a uniform one make up the group | There is no plan |
| N6 | An honest placement's faulty nodes, with the liars of one whose origin lies, cut two nodes off from each other | There is no plan |
| N7 | Some placement leaves its correct nodes unconnected | There is no plan, from any origin |
| N8 | Within a limit on delay, liars stand between a node and the origin, or between two nodes | There is no plan so quick |
| N9 | Within a limit on delay, a node can hear only from nodes that a uniform placement takes with it | There is no plan so quick |

If every term but `cut` is over single nodes, the theorems for thresholds apply as well, with like terms added up. [Theorem 5](#two-steps) then also rules out a limit on delay that is
below three times that of the quickest link. Such a limit leaves time for two links in a row. Call a message an echo if its sender needs only the origin's first messages and its own to send it.
With any f nodes silent, a node must then deliver on the first messages, the other echoes and its own messages, which is all that the proof takes from two steps.

**Theorem N1.** *Let X and Y be honest, and let the origin lie in Z. Suppose that F(X), F(Y) and L(Z) together hold every node, that some node u is correct in X
and Z, and that some node v is correct in Y and Z. Then there is no plan.*

With F(X) held, the other nodes can deliver 0, and with F(Y) held they can deliver 1. Only liars of Z act in both runs, so under Z both can happen, with no
message passing between them. Then u delivers 0 and v delivers 1. For thresholds this is Theorem A.

**Theorem N2.** *Let X be honest, let the origin not lie in Z, and let j be correct in both. If every path of links from the origin to j meets F(X) or L(Z),
there is no plan.*

Take the nodes that j can reach without meeting those sets. With F(X) held, j delivers 0, and those nodes hear from nobody outside but L(Z). Under Z the
liars can send them the same messages with the value 1, and j delivers 1, which violates integrity.

**Theorem N3.** *Let S be a set of nodes without the origin, and W the nodes outside it that write to it. Call a placement usable if it shares a correct node with
some honest placement whose faulty nodes include all of S. Let X be honest or usable, let Z be usable or have an origin that does not lie, and let some j in S be
correct in both. Then W does not lie within F(X) ∪ L(Z).*

First, j can deliver while S hears only from W − F(X). If X is honest, let its faulty nodes be silent. Otherwise let them follow the rules, but lose what those outside S send
into S. Hold the faulty nodes of the honest placement that makes X usable, until the shared correct node has delivered, and then run to a final state. By totality, j has delivered.

If W − F(X) lay within L(Z), those liars could send the same messages with the value 1, and j would deliver 1. If the origin does not lie, that violates integrity.
Otherwise Z is usable. Hold the faulty nodes of its honest placement from then on, while the liars follow the rules with 0 toward the rest. The shared correct node delivers 0,
which violates consistency.

So there is no plan if the links into S allow no such W. That is tried for each node, each site, and each set that an honest placement can hold. Otherwise, let m be the lowest price of any link. The lowest `price` is the largest of three sums:

1. For each node but the origin, the cheapest links from a set W that the theorem allows it.
2. m for each of the fewest messages that the nodes need, and for each site the part above m of the price of the messages that enter it. The origin counts as outside its site.
   That part is at least the cheapest links from an allowed W. It is also at least the cheapest links into a set E of the site's nodes that may be all that hear from outside:
   E is the whole site, or else the theorem allows it as W for the rest of the site.
3. The cheapest tree of links that joins all the nodes, since a node other than the origin acts only after it has heard from another.

The same count of messages bounds `most_sends`, which cannot be below its share for one node.

**Theorem N4.** *If X is honest and j is correct in it, `delay` is at least that of the fastest path from the origin to j that avoids F(X).*

With F(X) silent, j delivers only at the end of a chain of messages that starts at the origin.

**Theorem N5.** *Let X be honest and Y uniform. If F(X) and F(Y) together hold every node, and some crasher of Y is correct in X, there is no plan.*

With F(X) held, that crasher delivers. Every node that has acted so far is faulty in Y, so all that they sent to F(X) can be lost. The correct nodes of Y then never hear
anything, which violates totality. For thresholds this is Theorem B.

**Theorem N6.** *Let X be honest, let the origin lie in Z, and let u and v be correct in both. If every path of links from u to v meets F(X) or L(Z), there is no plan.*

Let U be the nodes that u reaches without meeting those two sets, and V likewise for v. With F(X) held, u delivers the origin's value, and all that enters U comes from L(Z).
The same holds for v and V. Under Z, the liars send those messages to U with the value 0 and to V with the value 1, which violates consistency.

**Theorem N7.** *If the correct nodes of some placement X are not connected by links among themselves that X leaves up, there is no plan.*

They form two or more sides, and one of those lacks the origin. Play the run without faults up to some step, lose every message then in flight from a faulty node or between a cut pair,
stop the faulty nodes, and let the sides finish. By totality, all sides deliver or none does. Stopped at the start, the side without the origin does not. Stopped at the end, all do.
But one step more changes what at most one side has, so it cannot turn none into all.

### Within a limit on delay

Suppose that a plan's `delay` is at most T. Let X be honest, let j be correct in it, and let L be the liars of some placement, without j. Only paths that avoid F(X) and C(X) count here.
Let d(k) be the delay of the fastest path from the origin to k, and e(k) that of the fastest from k to j that also avoids L. The **witnesses** W(X, j, L) are the nodes k outside L with d(k) + e(k) ≤ T.

**The witness lemma.** *The liars L can make j deliver while no other node takes a step but the witnesses. If the origin is no witness, they can do so with either value.*

Take the timed run in which F(X) is silent and C(X) carries nothing. In it j delivers 0 by the time T. A node other than the origin acts only after it has heard from another, so k takes no step before d(k).
Now let each node k outside L repeat the steps that it took up to the time T − e(k). Only witnesses have any, and j's include its delivery. Each message that k receives in those steps can be had.
If its sender is in L, the liars send it. Otherwise its sender m sent it over a link of some delay δ, by the time T − e(k) − δ. Since e(m) ≤ δ + e(k), that step is one that m repeats.
Only the origin's `on broadcast` prefers the value 0, so without the origin the same steps can be taken with 1.

**Theorem N8.** *There is no plan with a `delay` of at most T in either of these cases:*

1. *The origin is neither in L nor in W(X, j, L). That is, every path from it that reaches j within T meets L.*
2. *The origin is in L, and W(X, j, L) and W(Y, v, L) share no node.*

Any of a placement's liars alone make a placement, and under that one j and v are correct. In the first case the liars make j deliver 1, which violates integrity. In the second they make j deliver 0,
and then v deliver 1, since none of v's witnesses has taken a step. That violates consistency.

**Theorem N9.** *Let j be a crasher of a uniform placement Y, and let W(X, j, ∅) lie within F(Y). Then there is no plan with a `delay` of at most T.*

By the lemma, j delivers while only nodes of F(Y) have taken steps, and Y's liars can take theirs by following the rules. They all stop, and all that they sent to others is lost. The correct nodes of Y
never hear anything, which violates totality.

N8 and N9 are tried on the largest honest placements and sets of liars, and on only a part of those if there are tens of thousands of pairs. That can miss a refusal, but never makes a false one.

## Signed protocols

These hold for a [signed protocol](../../docs/language.md#signed-protocols), whose liars have a second value only if the origin is one of them.

**Theorem S2.** *Every bound for crashes holds, with a model's liars counted as crashers whose deliveries do not count. So do Theorems A, B, C, N1, N4 to N7, N9 and the second case of N8, and N2 and N3 wherever
Z has no liars or the origin is one.*

Liars may act as crashers, and then send only what the origin has signed. The proofs that use a second value have the origin lie, and it signs both.

**Theorem S4.** *If B ≥ 1 and n > B + 2f, a protocol has at least (f+B)(n-1) + f+1 messages.*

As in Theorem 1, the messages of the origin and of B-1 other writers do not suffice at a node j, since they could all lie. By the spare-writer lemma j has f+1 more writers, and so f+B besides the origin.
The origin writes to f+1 nodes, or they could all be held. For one liar that is 2n messages, and a protocol meets it.
