# Lower bounds, and carrying a protocol to another size

## The problem

In five mixes on 0.3.0, 70 of 100 `none-found` answers were for budgets that a short argument rules out, and each had searched for
120 s. Four fifths of the shapes asked for have an optimum that one worker finds in 20 ms, and each was "improved" for 10 s. A ledger that
held 62@4 at n=12 answered 83 to 85 at n=16, where four more listeners give 82@4.

## Bounds

The old bound was (f+1)(n-1). The new ones are in journal/proof/bounds.md. Each proof was worked through again before it was coded, with attention to
the places where such proofs usually slip:

| Doubt | Outcome |
|---|---|
| Messages to oneself are free but take a round | They count as the node's own steps in every proof. Theorem C and the two-step lemma still hold |
| With several models, f and B come from different ones | Each proof uses one model to force a delivery and another to supply the liars. The protocol must be the same under both, which `search` guarantees |
| Theorem 2 with several models | It needs the liars of the *uniform* model, not the largest B. `byzantine:2` with `crash:1,uniform` at n=9 is 43, not 45 |
| `byzantine:1,uniform` | No crasher, so it is not a uniform model. Treating it as one would refuse the optimal 3(n-1) |
| n = 1 and n = 2 | One node needs nothing. Two nodes survive a liar with one message, so Theorem A starts at 3 |

The test holds the bounds against 423 verified known answers, every pair of models under which one of those texts is verified, and all the
records. It also proves a protocol *at* the bound for nine requests, which would catch a bound that is too low.

A first draft of the refusal said "the nearest request that can work: a budget of 30". Nobody knows a protocol under 40 there, so it now
says "that no theorem rules out". A test follows every offer of 900 requests and checks that none is refused in turn.

## Resizing

Messages for each added node, and extra steps, from the 32 records grown by three nodes:

| Way | Cost | Right |
|---|---|---|
| Copy a listener | What the listener costs: 5 against two liars; no step | Every time a record had a listener |
| Listen as a voter delivers | 5 to 11; no step | About two times in three. It fails where the voter's own messages carried totality |
| Lemma 5, B+1 of f+B+1 | f+B+1; one step at most | Always where the lemma applies. Also for all four two-model records, at 6 each |
| f+1 of 2f+1 | 2f+1; one step at most | Always, since one teller is correct. Needed for `byzantine:1,crash:1`, where Lemma 5's count failed on two records of three |
| Stretch a ring | C+1 | Always, for rings |

No single way is best, and guessing which is right costs more than checking. So `resized` proposes up to six, cheapest first, in 2 to 40 ms, and the
checkers decide. Nothing is trusted because of the lemma.

A wrong guess: that the optimal 36@4 for three uniform crashes at n=7 would grow at 4 messages a node in 4 steps. It has no listener, and its
cheapest delivery counts five signals, so it grows to 4n+8 in 5 steps. The search finds the 4-step form at n=8, which then grows freely.
