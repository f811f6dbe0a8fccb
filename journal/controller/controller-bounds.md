# Bounding a flood without dropping honest messages

This is about the runtime of versions 0.1.0 to 0.3.0. [controller-redesign.md](controller-redesign.md) says what replaced it.

## The problem

An honest peer may be any distance ahead, and looks just like a liar that invents instances. HoneyBadgerBFT
(issue 57) and hbbft (issue 43) record the two usual outcomes: buffers without bound, or a window at whose edge
a liar splits the honest nodes. Only excerpts of those threads were read.

| Option | Memory | Honest messages |
|---|---|---|
| A window of sequence numbers | bounded | dropped after a partition, or at the edge |
| Stop reading a peer that is ahead | bounded | a lying origin makes honest peers look ahead for ever, and their links stall |
| **Keep digests, archive to disk, slow the reading** | bounded | kept, up to a million values for each peer and origin |

Every message carries its payload, so the message that makes a rule hold brings the value that the rule sends.
An instance therefore keeps only digests, and a junk megabyte costs a hash and a few dozen bytes.

## Memory was the easy half

With archiving alone and two liars flooding, memory stayed at 53 to 56 MiB. But every honest node used its whole
core, and the median delay at 500 alarms a second went from 9 to 105 ms (a busy 32-core machine, one run each).
Taking turns by 2 ms slices did not help enough: a delivery needs many turns of the loop, and each turn paid for
a frame of junk from each liar.

So a link is paused for each new value once its peer is 4,096 values ahead of any decision, and resumed as soon
as it no longer is. A single rate for all would have been an attack of its own: honest nodes echo a lying
origin's flood, would be slowed by the same rule, and honest traffic would queue behind it. The origin's pause is
therefore n times the others'. A first try, with 8,192 values and a factor of 8, still let Bracha's echoes swamp
the group: a median of 7 s, on an overloaded machine.

That gave a median of 7 to 10 ms under either flood, but a p99 of 79 to 135 ms. We had put it down to the
unslowed start of the flood, without measuring. A timeline of the delays showed that this was half right:

- For a flood of echoes it was the start: 4,096 values from each liar, read at full speed by every node at once.
  A short pause now begins at 256 values. It is 50 µs a value, which costs an honest burst little.
- For an origin's flood the spikes came every two seconds, to the end of the run. The origin was held to 125 values
  a second, but they came a frame of 256 at a time. Each honest node passed those on, was charged 0.5 ms for each,
  and had all its traffic paused for 128 ms. The rule meant to spare honest nodes held for the mean rate and not
  for the burst. They now have an allowance of 600 values.

| p99 at 500 alarms a second, quiet 32-core AMD EPYC, three runs | Before | After |
|---|---|---|
| A flood of echoes | 92, 106, 79 ms | 40, 38, 42 ms |
| An origin's flood | 135, 123, 126 ms | 21, 15, 18 ms |

A later set of runs on a contended host gave 142, 45 and 53 ms, and 56, 21 and 25 ms.

The long pause cannot begin below an honest origin's window of 2,048: with one node dead, the origin's own echo
may be needed, and it queues behind its broadcasts. So a protocol that multiplies messages still feels the start of
a flood. With Bracha's at 100 alarms a second, delays were 1 to 1.7 s for the first 1.5 s (one run, a busy machine).

## Other things learned

- The first limit counted instances. A liar could open a million thin ones and then fatten each with dozens of
  values, so it now counts values.
- Pruning a fixed number of log rows for each commit would fall behind just when commits are large.
- A peer could ask for the list of streams at every tick, and each answer synced the disk inside the event loop.
  The answer now waits for the next ordinary sync.
- A dropped backlog shows as a gap in the frame numbers, so it showed only if another frame followed, and a node
  that was already catching up did not ask again. An empty frame now follows, and each gap asks again.
