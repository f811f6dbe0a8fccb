# Retiring a key in a pair beside a liar

## The problem

After `--new-key b --listener b` and the closing, a lying `b` could still have `a` deliver what the old key signed. [A second reading](streams-second-reading.md) showed it on real processes.
A signature has no date, and in a pair the partner alone is an honest set. A member must take an old key's batches if it has lost its folder, and it cannot tell an image from a restart.

## The options

| Option | Why it lost |
|---|---|
| Take nothing of a closed epoch | An image from between its own `drained` and its partner's would lose confirmed broadcasts |
| Have the member that keeps its key sign `drained` last | Both keys may be replaced at once. And a signature does not say which of the member's folders the partner had drained to. |
| Have `drained` sign the counts | Batches are not chained, so a count pins no content. It would also change the group file. |
| Retire a key once the member has caught up with the partner's first status, as was done for the member's own name | The status may be from before the partner entered the epoch, and a liar's header of slot 1,000 leaves the lower slots to be signed later |
| **Ask the partner, on the present connection, whether anything is left. Retire the key on its answer, and sign `drained` only afterwards** | Chosen |

A correct partner answers only once the asker has everything, so a lost folder is made whole. A liar may answer early, which loses only what it alone had, or never, which keeps the epoch open and is named in health.
A pair that has replaced no key sends no new message, and neither does any other group.

| Part | Without it |
|---|---|
| `drained` waits for the answer | The liar withholds it, closes the epoch and goes on signing |
| `up` waits for it | An emptied member ends its fault, and its partner may then lie while the key is still believed |
| Another folder's stream under the present key undoes the retiring | A second copy hands the partner a batch, which the folder that stays refuses for ever |
| Nobody owes, or waits for, a retired key's batches | An image that brings back such a batch stops its lane and the next closing |
| A move to `crash:1` undoes it | The batch is owed again, and never taken |

Each has a case in `testbed/streams/cases/pairs.py`, and a mutant that the case catches.

## Force

A forced closing needs no answer. Take an image that lacks a confirmed batch of the replaced key, and a sound folder beside a liar that has just signed one. Both see the same messages, so delivering,
refusing and `missed` are each wrong in one of the two. Such a pair has no need of force, though: its names are fixed, a new key takes the old one's seat, and each member is a quorum.
So `keys` refuses it while a replaced key's epoch is open. An upgrade from release 0.7.0 is forced too, but its history is the archive, so keys from before it count as retired from the start.

## The liar's streams

Larger groups take an origin's word for 256 streams at once. That paces the origin itself, which may not sign in a stream until a quorum lists it. A member of a pair is a quorum alone, so one that
restarts 300 times while cut off would have an alarm wait behind 44 streams of 30 seconds each. A pair therefore takes 4,096 streams of a key in an epoch freely, which is where health begins to warn,
and paces the rest at the usual price. A blank folder is the pair's one fault, so it takes all.

## What is left

The liar could still have an unconfirmed broadcast that its partner had lost reported as `missed`, until [marks were signed](streams-last-holes.md). The exhaustive model has none of the pair's rules.
