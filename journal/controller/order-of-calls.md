# The order of one process's calls

The manual tells a program to give urgent broadcasts their own connection. But the node read its connections in no order, so a setting that was written first could get the higher version: 15 times of 15 behind 1,000 readings.

Three things pull against each other. A lane's counters must rise, an alarm must not wait for ordinary broadcasts, and the node's memory must be bounded.

| Option | Outcome |
|---|---|
| The alarm waits until the earlier broadcasts are accepted | It waits for ever behind a full lane. |
| The node reads all that is earlier | A list has no bound, and each alarm would draw another socket's worth out of a flood. |
| The node refuses what an alarm has passed | Any alarm would break its program's transfer. |
| Every list reserves its turns at its start | Other programs would wait for each whole list, alarm or not. |
| **Read what is written, up to twice the usual bound, and keep a gap in the turns for the rest** | Chosen. |

A gap is made only when a broadcast passes. Every writer's later ordinary broadcasts wait behind it, so a list's writer that is silent for three seconds loses the gap, and the rest of its list is refused. That is why `send_all` sends a list
from a thread: its caller may make another call between two answers. A gap cannot serve an urgent payload once a higher one is signed, so that is refused too. To keep this rare, a list is read first wherever `--urgent` may mark some of it.

A request's `time` is the program's word, and a flood may carry an old one for ever. So the node orders a request no earlier than it can have been written, to within about a megabyte.

The merge is one synchronous loop over what each connection has read. Letting the connections' tasks wait for each other would have cost a turn of the event loop for each request.

## One rule in place of the cases

The first version kept a gap for each writer, of one kind for lists and another for timed requests, and read closed connections without letting them wait. Testing found four faults where those cases met, such as [a setting behind a list](../bugs/setting-behind-a-list-wins.md).
Now each request has a place, and one sweep over the places decides who waits, who passes and who is refused. `node/order.py` states the invariant.

| Option | Outcome |
|---|---|
| Versions that are computed from `time` | A lane's counters must rise, so a late request would have to be refused, though 0.8.0 accepts any `time`. |
| A passed urgent request goes into the ordinary lane | Nothing would be refused, but a command could then follow a later one without being `late`. |
| One order for all processes | Every list would hold up every other program. |
| **Places of round, time and serial number, where a round ends at the bytes written so far** | Chosen. It replaces the estimate of when a request was written, and the doubled bound. |

`test_order_model.py` plays seeded interleavings against the manual's promise. Its seed 32 found a fault in the first draft, which took a connection that had been read to the end for one that already had a gap. After that, 9,000 seeds passed, each with and without stalls.

The load below ran once with each version, on a busy machine. The differences are mostly within its noise.

| Load | Sender's processor time with the cases, and with the rule | Alarms' median | Their slowest |
|---|---|---|---|
| One list | 4.9 s, 5.0 s | 261 ms, 332 ms | 719 ms, 683 ms |
| One connection | 5.0 s, 4.2 s | 396 ms, 198 ms | 944 ms, 294 ms |
| Four connections | 4.9 s, 4.7 s | 168 ms, 309 ms | 1,747 ms, 662 ms |

## Cost of the first version

Three members under `crash:1` on one machine, which other work kept at three times its cores. One process sends 100,000 short payloads with `time`, and an alarm every 20 ms after the last one's answer. The releases ran in turn, once each.

| Load | Sender's processor time in 0.8.0, and now | Alarms' median in 0.8.0, and now | Their slowest |
|---|---|---|---|
| One list | 2.5 s, 2.8 s | 99 ms, 104 ms | 175 ms, 183 ms |
| One connection | 2.7 s, 3.0 s | 118 ms, 165 ms | 241 ms, 235 ms |
| Four connections | 2.6 s, 2.8 s | 108 ms, 54 ms | 257 ms, 649 ms |

While a connection still gave way after each 256 requests with an alarm waiting, the last row's median was 708 ms. Another process's alarms wait for none of this.

## What is left

A connection that the node has not yet accepted is not part of the merge. An alarm waits for its own process's earlier list of alarms, and for that of a process which has a closed connection waiting behind it. Passing it would mean refusing alarms.
