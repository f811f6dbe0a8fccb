# Readers have names, and each batch is labelled once

## The problem

One saved position, the bookmark, served every reader that gave no position. To keep a quick reader from moving it past a slow one, 116 lines guessed from tasks and call stacks which reader a loop belonged to.
Each repair moved the fault ([1](../bugs/break-takes-other-readers-place.md), [2](../bugs/ended-reader-pins-bookmark.md), [3](../bugs/one-reader-goes-back.md)), and four cases stayed as expected failures. A new task that
runs the same function is either reader's successor, and nothing shows which.

## Names

Each name has its own saved position, and its own record of what it has been given. The four cases pass, and the guessing is deleted.

| When a second reader takes a name | Why not, or why |
|---|---|
| Both go on, and the slower holds the position | That is the old design. |
| The second is refused | A loop that was left with `break` closes only when Python collects it, so a program would be refused by its own past. |
| The first ends quietly | A program of 0.7.0 with two unnamed readers would lose one without a word. |
| **The first raises `Superseded`** | Chosen. It also saves nothing more. |

On the socket the client sends `handled` for each event when it is asked for the next. The node does not wait for it before it sends more, so events that were on their way come again as `replayed`. Waiting would cost a round trip for each
event. A program that needs each event exactly once passes `after`.

## `replayed` in the machine with streams

A restore must never make a command a `delivery` twice. The old machine keeps a growing record of doubts for each series of positions, and narrows it as origins speak, in 490 lines.
The new log numbers the folder's starts, and labels each batch when it is logged with the latest start that is known to precede its signing. A series then doubts with two numbers that never change: its start, and the last event that it may have had.

- **Only a flag on each entry, "may be older than this start".** Rejected: a program that passes its position would get its backlog as `replayed` after every plain restart.
- **Everything above the origin's ranked stream is new.** This was the first version, and it was wrong. A second running copy of a key can have signed above a ranked stream, and the simulator then showed a `delivery` twice. A stream now names the processes that its folder had met.

The warning of `missed` is saved in the event's own commit, and ends after an hour of running. Saving a time instead, as the old machine does, lets an hour's outage or a step of the clock clear it unseen.
