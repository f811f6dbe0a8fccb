# A fifth reading of the controller: wrong clocks, rights, and upgrades under load

The [earlier recorder](controller-promises.md) never set a clock wrong, limited a member's prefixes, moved a member, replaced the operator's key, or killed a conversion.
A reader who had written none of the controller added those to it, and ran real `node` processes for an hour. Every program's sends and events were checked against the manual.
There were 65 seeded runs, with about a million broadcasts, and about twenty scripted ones. None showed a forgery, a split, a duplicate, or a lost broadcast of the present release.

## What broke

| Finding | Cause |
|---|---|
| After a lost folder and a clock that went back, a later urgent setting had a lower version than a confirmed ordinary one | One lane signed while the other was still being fetched |
| The same, for every later broadcast, when the lost branch's holder returned after the start | The origin raised its time only at its start |
| A broadcast that waited while the lost branch returned had a higher version than a later one in the other lane | It took its time from its new parent |
| A quiet origin's history from before an upgrade was dropped after 3 MB from a noisy one | Imported events were pruned first, whatever their origin |
| A command that was sent again after an upgrade never expired | The node's prefixes were not applied to it |
| A member with a new key was called a liar | A thief had signed the highest possible time, and the old folder held a batch one above it |
| A change never began if its certificate was over 60 KiB and only a member with a new key had it | A handshake carries no more |
| A member that lost its folder, and still had old files, joined the chain of a thief of the old operator key | No runtime can tell. The files must be replaced at once |

A tiny history hid the first finding, since both lanes then catch up together. It took eight files of 200 kB to show it.

## What held

These all held: prefixes and listeners, also beside members that ignore theirs; moves and swapped addresses; a member that was away while every other was replaced; 300 changes of key; 32 members; and over 70 kills during a conversion.

## Errors of the test

- Its first swap of addresses left the relays unswapped, and its first uniform group had a protocol that is not uniform.
- It waited only eight seconds for answers after a lost folder, where the manual allows 15. It now waits those too. A scripted run took ten.
- It demands a higher version than every confirmed broadcast's, even when no holder is in reach. The rules exclude that case, so such reports must be read against the record.

## The simulator's judge

We ran the judge from before [the fourth reading](fourth-reading-of-the-controller.md) beside the later one, on 2,389 true and damaged records of 500 seeds. The later one rejected all that the earlier did, and three more.
[The counts of `missed`](../controller/exact-counts.md) have an entry of their own.
