# Leads that could lose a program's broadcast

These ran on real processes. Runs that held were short.

| Lead | What ran | Outcome |
|---|---|---|
| Several readers of an embedded controller | A second reader beside one that has not finished a command | [Commands are skipped](../bugs/later-reader-takes-a-live-place.md) |
| 512 clients, with a full window | 800 connections that each left one broadcast at a member that was cut off | [510 are dropped](../bugs/closed-connections-are-dropped.md) |
| 512 clients, after a pause | 800 and 2,000 such connections, twice each | All arrived |
| Pipes that outlive the node, and `--datagrams` | One run of 65 s: 4,005 payloads of up to 90 kB, 25 kills, 2 stops and 7 pauses. The kernel dropped 4,227 of 21,235 datagrams | All three members got all, unchanged. The pipe gave no `delivery` twice, and none of its 19 lines that were not JSON was joined to the next |
| A kill between a pipe's first read and its mark | Read, and not aimed at | The mark now comes first |
| A true ENOSPC, new keys, and an embedded member | `record_nodes.py` on 100 MiB of tmpfs: 2,594 sends, 3 full disks, 7 new keys, 7 restarts and 3 pauses | No promise was broken |
| Stops by `sys.exit` | 40 stops | No hang, repeat or `missed`. That is too few to rule out a hang of one in 600 |

Not tried: a power cut, clock steps, slow links, quorums that lack the history, used-up rounds, hundreds of busy readers, stalled readers on a nearly full disk, the growth of positions, and an events file of another user.
