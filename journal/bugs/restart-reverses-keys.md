# A restart while catching up reverses a name's keys

Status: open

Rank 1. Found in the testing of groups on networks, by two recorders on real processes.

**How it showed.** a confirms `breaker=open`, gets a new key, and confirms `breaker=closed`. A member loses its folder, and is restarted while it catches up. It gets `breaker=closed` first and `breaker=open` last,
although a holder is in reach. In the recorded runs the versions were right. Without the restart the order is right. There are two cases:

- Five members under `crash:2`, of which one is dead. The history is one share, and the old key's lane has been pruned.
- A pair on a link of 1 Mbit/s, after the old key's epoch has been closed. Without the closing the order is right.

**Promise.** Each origin's broadcasts come in its order. The rules except only the case in which no holder is in reach.

**Cause.** In the first case probably `succession._await`. It begins with `due = context.now`, so it gives up at once if `earlier.awaited` is set. A delivery that `Listing.load` resumes sets that before any peer has connected.
The pair's cause is not known. There the new key's broadcast comes within a second of the start, so no timer has run out.

**Scripts.** `scripts/groups/restart_reverses_keys.py` and `scripts/groups/restart_reverses_keys_in_a_pair.py`.
