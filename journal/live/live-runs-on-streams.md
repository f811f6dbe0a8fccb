# Live runs on the machine with streams

## The problem

A live run must test the protocol, and the new machine both mends wrong protocols and needs more than a protocol does. It delivers what an honest set offers, ends an instance once its slot is stable,
and begins none before a quorum has listed the stream. On a sparse network a node's neighbours are no quorum. A run is also most of a burst's time, so it could not get slower.

## Options

| Question | Option | Outcome |
|---|---|---|
| The first streams | Open them as a deployed group does | Rejected on paper. It needs relays on a network, and every member tells every other of each stream. |
| | The run signs each node's first stream, and gives all of them to every node | **Chosen.** |
| Keeping the protocol alone | Switch off offers, and override the wait for a quorum | Rejected. Counts would still make slots stable, which ends the instances that the audit must see finish. |
| | No status leaves until there is a second certificate, and nothing is stable until then | **Chosen.** What a link is owed stays owed, so the change of epoch needs no repair. The first two acts take 735 frames at n=16. |
| No relays on a network | Patch the router's private test for a sure link | It was so. It broke silently if the router changed. |
| | The certificate names no network, and the machine lists only linked peers | **Chosen.** A run on a network ends before any rule needs a quorum. |
| Forgeries | A marked hash that counts as held | No longer needed. Under Byzantine faults a vote needs only a header, and nothing is handed over without a decision. A forgery is a real header with a false signature. |
| Signed protocols | Check signatures, and wait for a forgery to do harm | Rejected. With the check planted out, Bracha's protocol with the word `signed` would still be confirmed. |
| | Each node logs every batch for which it takes a vote, and the audit demands that an honest origin proposed it | **Chosen.** Five planted checks are each caught in 12 runs of 12: none at all, any member's key, and one that overlooks the slot, the lane or the stream. |
| Whether a lie was told | The liar's own log | It was so, and nothing depended on it. A liar whose messages go nowhere would log the same. |
| | An honest node's log has a batch that no origin proposed, or a refused forgery | **Chosen,** and without it the run is `unfinished`. |

## Cost

Mean CPU seconds of six runs. The old and the new code ran at the same time on the same four cores of a busy machine.

| | `crash:3`, n=16 | `byzantine:2`, n=16 | `crash:3,uniform`, n=16 | `byzantine:2`, n=7 |
|---|---|---|---|---|
| Old machine, and the first port | 2.61, 2.58 | 2.84, 2.68 | 2.66, 2.58 | 0.98, 0.85 |
| Old machine, and statuses read in rounds | 2.54, 2.23 | 2.63, 2.16 | 2.53, 2.29 | 0.85, 0.71 |

Four frames in five belonged to the change and the repair, in which each member answered every status to all. A node now leaves those frames unread until the run asks it whether it is quiet.
That took 4,075 frames to 3,390, and 2.8 million calls to 2.2.

The template's rehearsal saved 5% (2.66 against 2.52 CPU seconds, and 2.56 against 2.44), and was a second way to run nodes. It is deleted. Without the rounds, that would have made a cluster's runs for `crash:3` 7% dearer than before.

Blind runs catch what they did: 110 of 110 wrong examples, and 197 of the same 200 near misses. All 100 traces are followed. Of 320 drawn plans, the 115 wrong ones were caught and the 205 right ones confirmed.

## What went wrong

- The machine collects an instance's votes until its next turn, and then applies them batch by batch. So repeats collapsed and the shuffle was partly undone, and a planted bug that counts a sender twice was once confirmed.
  In the first two acts an instance now begins with its first vote.
- A batch moved to another origin's stream tests the key and not the stream, and a planted check that overlooks the stream was missed in 2 runs of 12. The replay now goes to the same origin's next stream, after the change.
- Porting the fault test's `fork` attack showed that versions had lost the lane. A Byzantine origin could give a setting two values under one version, and the correct members of a real group ended with different settings.
