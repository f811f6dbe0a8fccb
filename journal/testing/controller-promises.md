# Testing the rebuilt controller's promises from outside

The controller on signed hash chains passed its own simulator. It was then tested for an hour by a model that had written none of it, with a recorder and a judge
that share no code with the project's. Both were throwaway tools, and are not in the repository. The test had three parts: real processes under random faults, a
reading of the code against [the rules](../../docs/internals/controller.md) with a scripted run for each suspicion, and a walk through the manuals.

## The promises, and how each was checked

| Promise | Check |
|---|---|
| Nothing is forged. An id has one payload and one version. | Each event is matched with what a writer sent and with its `accepted`. One key also ran on two devices, each in reach of some peers. |
| Accepted broadcasts, and all that one correct member delivers, reach every correct member. | The programs' sets are compared at rest. |
| With n > 2f, `confirmed` survives lost folders. | The same. No `confirmed` may come while a quorum was away. |
| Only what is old is `missed`, and the count covers it. | A line that a program lacks needs a share of later bytes in its lane, unless it is a liar's or was left behind by a closing. |
| With its position, a program sees each event once, as a `delivery`. After a lost folder, no id is a `delivery` again. | Programs reconnect at random, while visitors read the log and hang up. |
| Each lane keeps its order, and versions rise with the origin's calls. | Each writer numbers its lines. |
| Everything is synced before it is sent. | Half the members had a slow disk whose redo file loses or tears unsynced writes at a kill. |
| A stale command never looks fresh. | Times and expiries are compared with the writer's. Scripted runs hold a request in the socket. |
| Health is true. | Nobody is `up` after 14 s of absence, no correct member is called a liar, and all are `up` within 90 s of the last fault, under load. |
| A member rejoins by itself, changes need one member's SIGHUP, and a removed member stops. | Every run must settle, with no exit that the manual does not name. |
| Folders of 0.5.0 open whole, and positions stay valid. | Groups ran under load on 0.5.0, and were upgraded as the manual says. |
| A liar takes only its share of disk and time. | Scripted liars in the simulator, with the test's own verdicts. |

Groups of 2 to 16 `rbfoundry node` processes ran Bracha's protocol and the sparse ones in `examples/records`, under crash, uniform, Byzantine and mixed models. Programs used the socket
or the pipes. Scripted runs also used `NodeClient`, `Controller` and a rollout. Members were killed, paused, cut off and slowed through relays. Their disks hung or filled, and their folders
were emptied, damaged or put back from a snapshot. Changes covered the protocol, the members, keys, the model and closing, with shares from 4 MiB.

| Count, while fixes were landing | |
|---|---|
| Runs on real processes; those that failed | 148; 29 |
| Broadcasts accepted; events checked; health reports checked | 3.6 million; 21.6 million; 98,000 |
| Kills and stops; pauses; cuts and partitions; all members killed at once | 1,010; 365; 708; 93 |
| Folders emptied; put back; damaged | 247; 144; 96 |
| Disks that filled; that hung | 150; 149 |
| Changes of certificate; upgrades | 376; 18 |
| Most memory of a member | 108 MiB in one run with 900 kB payloads and the slow disk, and under 100 MiB in the rest |

The last full pass, at c5b8389e, had 17 random runs, 9 scripted ones on real nodes and 17 in the simulator. Four failed. Two met the open fault in versions, and two the
stalling links, whose fix came later. At 3f3eae20 those two passed, as did the run that first showed the overload, but the machine was quieter by then.

The judge had one error. It demanded that `confirmed` survive a lost folder in a pair, which is promised only for n > 2f. Two more runs failed by errors of the recorder. To see that the judge can fail, a fault was planted
that releases effects before their sync, and three runs of three caught it.

## What was found

No run showed a forgery, a crash, or a split set without a `missed`. "Random" marks the faults that the random runs also met by themselves.

| Fault | Cause | Outcome |
|---|---|---|
| A second `delivery` after a restored folder (random) | A program's doubt ended once it had read the short log, before the member had caught up. | Fixed: each program has positions and doubts of its own. |
| An interrupted `receive` turned another program's commands into `replayed` (random) | All programs shared one doubt. | Fixed in the same way. |
| Two commands of one process were delivered in reverse (random) | After a lost folder, the origin left its new branch for the longer, lost one. | Fixed at the second attempt. The first missed branches that were old. |
| A command that had waited in the socket got a fresh expiry | The node took the time when it read the request. | Fixed: the request carries its time. A pipe cannot, and the manual says so. |
| A later urgent line had the lower version after a restart with the clock set back | Each lane took its floor from its own head. | Fixed. |
| The same across a change of certificate (random) | The earlier line waited, and was signed under the newer certificate. | **Open** for a lane that has a whole share unconfirmed. Runs with a share of 4 MiB still meet it. |
| A member on links that stall for 0.1 s never caught up, and an overloaded group fell from 2,000 lines a second to 400 (random) | The window for bodies took every delay for a queue. | Fixed at the third attempt, which discounts the delay that a lone frame meets. |
| A liar filled disks in three ways: bare old headers, a chain in an ended round, and windows under losing votes (115 shares) | Rule 9 counted only what met another batch. | Fixed. Handed-over batches are still not paced. |
| A liar kept an origin from ever asking for a round | Pieces under an unsigned header counted as progress. | Fixed. |
| A liar kept a restarted member behind, and a new one from signing `Ready` | It served just fast enough to count as progress. | Fixed: the fastest source is used, and a new member waits only for an honest set. |
| A liar made all correct members show as `behind` | Any gap in any lane counted against every peer. | Fixed. The first fix showed a member as `up` for 139 s while it delivered nothing, which was fixed too. |
| A lane stalled for ever on an old folder after a closing | Batches that could never be confirmed filled the window. | Fixed. |
| A new member lacked 252 old lines of an origin, and its `missed` counted 195 (random) | The origin had lost its folder, and the count covers one branch of a fork. | Unchanged, and now stated in the manual. |
| One flipped bit in the database's first page stopped a member for good (44 of 768 flips) | The header and the schema had no check. | Fixed. |

Two more were changed without being run again: the memory that a liar's heads take at a change, and a member on an empty folder that accepted nothing until it had its lane's whole history.
A planned change of key still raises alarms about refused connections.
Six passages of the manuals were wrong or unclear. The worst let an operator close an epoch after a refused SIGHUP, because all members were still `up`.

Most of these lie in what the abstract model leaves out: quotas, progress, positions and versions. Three come from one assumption, that a source which makes progress is worth waiting for.

## What was not tested

All runs were on one busy machine, so none had a real network, a real loss of power, or clocks that differ. Liars that write their own frames ran only in the simulator. Groups with lists of
placements, systemd, the metrics, and folders older than 0.5.0 were left out.
