# Telling a new command from a replayed one

[Receipts](receipts.md) have since replaced the testimony below.

## The problem

A program acts only on a `delivery`, and no restore may make a command a `delivery` twice. So a member must know that no lost run of it has handed the batch over. Its only ground was the origin's word on a direct connection, which among liars an honest set's first counts overruled. Four plain cases dropped a confirmed command:

1. Among liars, the other peers first answered after the command was sent.
2. The link to the origin was down when the member started.
3. The command was sent while the member was down.
4. The origin's key was renewed before the program read it.

## What was chosen

- **A batch names the processes that its origin has newly heard of,** in its first line. Nobody can add that to an old batch, so no counts overrule it. Peers pass on the id of a process that lacks a connection. That ends 1 and 2. A field in the header would have changed every digest, whereas release 0.8.0 skips one in a line. `Running` stays, for that release, and for a member that skips the naming batch.
- **Peers testify** how far their rows had got when any connection of theirs last ended (`reading/testimony.py`). That ends 3 for a plain restart, and costs one message for each connection.
- **A name, and not a key, decides whether an origin was removed.** A stolen key is a Byzantine member, whose broadcasts all correct members must treat alike.
- **A folder that is seen to be a copy, or to have run since, doubts its programs' positions,** which may have been restored with it.

## The other design for case 3

A member could save each hand-over of a command at a quorum first, and read that back at a start. This was reasoned, and not built.

| | Testimony | Saving at a quorum |
|---|---|---|
| Cost of each command | None | A round trip, a sync at each peer, and 2n(n − 1) messages |
| A member without a quorum | Hands commands over | Cannot |
| Beside release 0.8.0 | Falls back to `replayed` | Waits for ever |
| The origin has died, a peer has restarted, or a dead connection has lingered | `replayed` | A `delivery`, given a strong set |
| A position restored with an image of the last run | A `delivery` twice | `replayed` |

The last two rows are known issues, and the second design is the fix that is left to try.

**A plain restart can still fail.** Both ends dial after a start, and one connection may end before its first word. If the command's slot is still open, its votes have gone to a process that nobody can name. On a loaded machine the command then came as `replayed` in 2 of 6 runs. Sending no batch before a peer's first status made all 6 runs that ended pass. But it crashed 46 of 600 seeds, probably on votes that were owed to an idle link, and changed the staging of three cases. It was taken out, and is worth finishing.

A command in doubt waits at most three seconds for witnesses, once for each start, and so do later broadcasts of its lane at that member. The timer chooses only between waiting and `replayed`, which is never false.

## Where one member is a quorum

Two testings saw a reader with a position get new broadcasts as `replayed`. In 1,500 seeds of a pair, about 25 did. In each, the reader's folder had been restored, or the origin was new or emptied and had signed alone, before it met the reader's process. Plain restarts and cuts gave none.

A member could take every stream for new that its partner's first answer lacked. That holds only while no more than one of the two has forgotten anything, and otherwise repeats a `delivery`, whereas `replayed` is never false. It was not built.
