# A peer's frames cause work that it pays for late, or never

Status: fixed

Rank 2. An independent test of the controllers left these as leads, and they were reproduced on the machine alone.

**How it showed.** One frame with 2,000 signed streams held a member's only thread for 195 ms, and a frame may have 4,096. The peer was paused only afterwards. A frame of `Counts` for 214 rows took 0.6 ms to read and 3.7 ms in the next turn, and nobody paid for that turn if it also delivered something.

**Cause.** A frame was read whole. A turn that delivers was exempt, so that correct peers would not be slowed. And a turn that did nothing, because a sync was under way, cleared the list of senders before their work was done.

**Fix.** A frame is read 64 messages at a time, with the other connections' turns and the peer's pauses between them. The two lists in messages that had no bound now have one. In every turn a peer pays for the time spent writing to it, and for each row that its frames have set to work. A turn during a sync leaves the senders as they are.

**Test.** `tests/controller/links/test_turns.py`.
