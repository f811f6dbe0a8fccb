# A pair beside a liar

## The problem

A pair ran as `crash:1` under any model, and so believed its partner. Of 600 seeds with a lying partner, 70 failed: 35 with a false `missed`, 22 with a correct member that stayed `recovering`,
9 in which it never delivered its own broadcast, and 4 with a retired key's forgery.

Agreement is no issue with one correct member. The trouble is that a member cannot tell an image of its folder beside a correct partner from a sound folder beside a liar. The first must believe what the
partner says of its own past, and the second must not.

## The options

| Option | What it gives | Why it lost |
|---|---|---|
| Refuse the model for two members | Three special cases fewer | A pair with fixed names can keep the promises, and release 0.7.0 accepts it |
| Believe nothing of one's own past | A few lines | An image could never catch up with its own name, and would reverse confirmed commands |
| Make the honest set both members, and let a member that knows itself to be old count for any claim. It would learn that from a receipt of its folder's age, which the partner hands back. | It covers third names too | On paper it needed seven more mechanisms: receipts, a handshake before the status, exact marks, `drained` from new members in a fixed order, live debts, a stricter rule for delivery, and a new wait for `--gone` |
| **A count must carry a signed header, and the pair keeps its two names** | The rules for `crash:1` stay as they are, behind one filter of 50 lines | Chosen |

A header of the member's own name that it lacks proves that it has lost a folder, which is the pair's one fault. The proof needs no date, since it is worth nothing once the member has the batch.
It costs about 170 bytes on each count, in such pairs alone.

The third option grew because it tried to do what cannot be done. While a pair takes in a third name there are three parties, of which one may lie and each must act without one other.
[The list of limits](../../docs/internals/controller-limits.md) has the two runs. So `keys` refuses that change, and a pair that needs it first moves to `crash:1`.

## What each part gains

Each has a case in `testbed/streams/cases/pairs.py`, and a mutant that the case catches.

| Part | Without it |
|---|---|
| A count needs a header | The liar claims slots that were never signed, and the member's later broadcasts wait for them |
| A mark in one's own lane counts only up to proven batches that one lacks | The liar makes a waiting broadcast `unconfirmed` |
| No vote is taken back, unless the model is `uniform` | One false vote keeps the member `recovering` |
| `up` does not wait for the partner's counts. The member shows the partner as `recovering` instead | The liar signs a batch and never serves it |
| An earlier key proves nothing once it is retired, and a new key drains only after it has caught up | The liar passes on a thief's batch under the correct member's name |

With those, 32 of the 600 seeds still failed. Four were a crash of the liar's own machine, which had skipped slots that a thief had signed in its running stream. A member now opens a new stream then.
The other 28 were about the liar's own name, and are [excused](streams-judge.md): a `missed` of its broadcasts, and a batch of its own retired key.

A sweep of 25,000 further seeds of this group failed 7, for three reasons. Each now has a case.

| Hole | Mend |
|---|---|
| A silent liar held an alarm up for ten seconds, since an origin waited that long for a partner that lagged by a quarter share | A partner that may lie gets 0.2 seconds to pass half of that |
| A partner had kept a header without its body, from a folder that was then lost. It turned, showed the header, and the member's later broadcasts waited for ever. | Only a blank folder waits for its own past |
| A second copy handed the partner a retired key's batch, which the first had settled without and so refused for ever | No key counts as retired while another folder's stream is above the settled one |

## Wrong guesses

- I first took the partner's mark when its counts arrived, before the stream that they proved was listed. An image then never skipped a deleted stream of a closed epoch. One seed in about 300 of this group showed it.
- I first sent headers for as long as the group had ever been such a pair. It would have paid for them after growing to sixteen.
- I took such a header to prove that the partner is correct *now*. It may be of a batch that never arrived whole, and outlast the fault.
- I first gave the partner 0.2 seconds to bring the backlog *below* half. A correct one that kept up with a burst never did, and broadcasts were `unconfirmed` in 2 seeds of 11,000.
