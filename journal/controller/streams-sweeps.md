# The holes of the last long sweep, and seeds that look for their like

## The problem

A sweep of 98,000 seeds had left five failures untraced, beside two that were known. The question was whether they shared a cause.

## What they were

Six were the machine's, including the one that had been put down to the judge. Each mend has a case and a mutant.

| Seed | Cause | Mend |
|---|---|---|
| 5048788 | The wait for a lower stream counted only epochs that a quorum showed as open. Just after a renewal there was none, so nothing waited. | Waiting takes no trust. A peer's last word on closings had been kept across connections for the same reason, and that went. |
| 7045749, 7090311 | An origin's word on what is new waited for a quorum, and was looked at again only when a peer answered. The quorum came by entering an epoch. | It is looked at in every review |
| 7072408 | A member held a confirmed batch without a vote. It vouched for such batches once their epoch had ended, but not once their stream had. | One rule for both. It also waits for what it alone has vouched for there. |
| 6006136 | A blank folder did not vote in a slot that it had signed itself | It does, since that slot has one batch |
| 7065826 | A new connection undid an answer that the member had long caught up with | Only an answer that is still awaited is undone |
| 7042497 | The judge took a stream for ranked because an earlier one of that process had been | It asks about the same stream, as it already did for verdicts |

The first three and the fifth have one shape: a rule read the present connections or epoch, where it meant something that the member had already learnt. No single rule could replace them.

## A closing that waited for ever

With crashes beside liars, a liar and an origin that then dies are an honest set. A member that took a batch on their offers owed it at the next change, and nobody else could ever take it.

| Option | Verdict |
|---|---|
| Take only stable slots on offers | A member that has seen a slot as stable no longer votes in it. With two crashes the rest can then neither decide nor follow. |
| Drop a debt that no honest set shares | It needs each peer's counts from after it entered, and a status shows its epoch before its counts. A liar that keeps its claim up defeats it anyway. |
| Sign offers, and pass the signatures on | A signature for each pulled slot, and rules for those of gone keys |
| **Owe nothing that is neither decided nor stable, and let no confirmation rest on it** | Chosen. A count says where such slots begin, which costs nothing while there are none. |

## A round trip that grows

A link's window compares each round trip with the shortest of its connection, so a longer route looked like a queue for ever. The shortest is now forgotten once even the least window has been late for a while.
Several links that share a queue look the same, and could then raise each other's measure. With six links on 100 kB/s, the longest queue in four minutes was:

| Late for | Shared uplink | Shared downlink |
|---|---|---|
| Never forgotten | 0.20 s | 0.36 s |
| 4 s | 0.52 s | 0.61 s |
| 10 s | 0.45 s | 0.54 s |
| **20 s** | 0.32 s | 0.39 s |
| 30 s | 0.32 s | 0.36 s |

## Seeds that crowd restores and changes together

`python -m testbed.streams --upheaval` restores a folder in every episode, and changes members or keys within a few round trips of that. It was tried on the machine before these mends, which failed about one plain seed in 15,000.

| Version | Failed |
|---|---|
| Restores and changes a few milliseconds apart | 0 of over 1,000 |
| Also a bare quorum at most rests, and slow or cut links during the catching up | 1 of 2,000 |
| Also links of random length, and blows that fall while a chosen kind of message is on its way | 1 of 1,200 |

A seed costs half again as much as a plain one. These counts are too small for a rate, and the aim of a hole in some hundreds of seeds was not met. I had guessed that timing was what the plain seeds lacked.
The known holes had more to do with who was absent.

On the mended machine they found that `attest` ended when a peer's blank folder made the member open a new stream, although the manual promises it for the epoch.
They also found that a removed member stopped voting in an open epoch while no lasting set ran: it could not deliver, so it did not vouch, and its window stood still. It now vouches without delivering.
Another failure was the simulator's. It dropped a folder's `unconfirmed` because a running copy had confirmed that broadcast, and then held the folder to its order. The judge now treats that pair of broadcasts as from two folders.

## The next sweep

Seeds 9100000 to 9199999 ran on 36e318bc, and two failed. Both were the machine's, and each mend has a case and a mutant.

| Seed | Cause | Mend |
|---|---|---|
| 9159982 | Votes reached a member before their epoch's protocols did, and it noted to ask for them again. It had not entered the epoch, so the row's rules did not run. When it entered, the row had no instance and seemed at rest. With every remaining vote needed, an accepted broadcast waited for a new connection or another vote. | Entering runs the rules of each row that has votes to ask for |
| 9196623 | A member repeated a listing with every heartbeat, because a quorum had listed the stream. That quorum was one member, which had died, so no peer could be convinced. | A listing is repeated only while an honest set of its listers is in reach |

I had suspected the loose slots for the first, since its group has crashes beside liars. They played no part.
For the second, counting only a quorum that is in reach would be simpler. But once a liar has left, the correct members that remain may be the only ones who can show a peer its stream.

One failure from another run was [mended later](streams-last-holes.md): `--group lying-pair --upheaval --first 1051`. In a group of four, a member is shown as `recovering` while another is down.
Only those two have an old batch. `Witnesses._lacks` counts the absent one towards what a third member is sure to get, so that member keeps doubting the one that is present. That count is deliberate, since a peer may rely on what a lost folder had, so dropping it needs an argument of its own.

## The size

The controller has 15,060 lines against an aim of 9,500, and 10,200 of them are code. A search for unused names found none, and the tests that run in one process reach 99% of the statements in `streams/`. So nothing of any size is dead.

| Part | Lines | Of code | What they are for |
|---|---|---|---|
| The nine rules, and the pair's | 2,460 | 1,790 | `starting/`, `votes/` and one module for each other rule. The mutants show a case that fails without most of their clauses. |
| What the rules share | 2,430 | 1,600 | Messages, stored rows, statuses, sets of members, bundles, and the order of a tick |
| Bodies | 630 | 470 | Pushing and pulling in pieces, paced so that an alarm passes a file |
| Readers | 650 | 410 | The log, positions, named readers and `replayed` |
| Health | 390 | 300 | Faults left, and whom a member waits for |
| Runtime | 960 | 650 | The embedded `Controller`, its events and its limits |
| Storage | 650 | 440 | A redo file before SQLite, checksums, and telling a copy |
| Links | 700 | 480 | The handshake, encryption and the monitor's query |
| Networks | 850 | 560 | Forwarding, routes, datagrams, and the bytes on each link |
| Certificates | 2,050 | 1,310 | Group files, keys, safe changes and bundles. Much of it is the operator's tooling. |
| The process | 1,920 | 1,340 | Pipes, the socket, its client and metrics |
| Migration | 1,380 | 870 | Six earlier formats of the data folder |

The machine alone, which is the first five rows, has 6,560 lines. Reaching 9,500 in all would take the removal of the last three rows and more, which are documented behaviour.
The three records of peers' first answers (`witnesses.py`, `recovering.py`, `meetings.py`) look alike but cannot be one: a liar's count is never reached, so only the second may cap it, and only at the time of the answer.
