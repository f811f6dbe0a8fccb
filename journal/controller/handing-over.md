# When a program has handled an event

`receive --reader NAME | program` lost 45 of 50 alarms when the program restarted, and all 50 at a power cut when it wrote to a file. The node's own output had another rule than `receive`, and `follow` a third.

## Pipes and files

| An event is handled when | Outcome |
|---|---|
| It is written | A pipe holds 64 KiB, or about 300 alarms, which die with the program. |
| It is read, and the last read is taken back if the program dies | The node's rule in 0.8.0. Nothing is taken back if the node is stopped or killed first. |
| The program has read a space that is written after it | Nothing comes twice, but a program that calls `readline` after `select` would block. Not built. |
| **The program has read it, and has then read again** | Chosen. It is the rule of `follow`, where asking for the next event finishes the one before. |

The price is that a program's last read comes again as `replayed`, even after a clean stop. A program that reads a whole backlog at once would never get past it until a new event came. So `receive` waits up to 90 ms for the pipe to empty
before it prints the last event of a burst. A program that is waiting empties it within a few milliseconds, and one that is busy would not have read the event yet.

A wrong guess: that a rise in the bytes taken shows a new read. A thread writes while the loop looks, so one read could show as two rises. Each look now has a lower and an upper bound, and only a lower bound above an earlier upper one counts.

## A reader that loses its name

The node's `error` comes behind the events in the socket, so a paused reader acted on them first. Asking the node before each event would cost a round trip. Instead the node shuts its reading side, and an empty write, which is one system call, shows that.

That write also fails when the node has stopped. Dropping the waiting events then would lose a removed member's last ones for good. So they are dropped only if the name was taken, or if a node is listening again, which may have given it away.

A name is still no fence, since a program can be paused between getting an event and acting on it. The example bridge therefore locks its state file.
