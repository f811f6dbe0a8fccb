# Why starved members fell behind

Three fault tests failed on real processes while the machine's load was above 100, as [the list of failures](remaining-failures.md) says. None was a permanent stall: the group with the small share was up 3.7 s after its load ended.
They had one cause. Many kinds of work were limited for each turn or round trip, so a member did less in a second the slower its turns became, and its backlog made them slower still.

We reproduced the stalling links by giving the group one core, and the liars' rounds by giving sixteen members two. The group with the small share did not fail on one core, but took 20 to 30 s to recover.
In the simulator, where a sync can take 0.2 s, four members delivered none of 150 files in 15 s, and now deliver over 120. Those cases are in `tests/controller/simulation/test_slow_members.py`.

| Limit | How we knew | Cure, and its effect |
|---|---|---|
| A tick gave a link one frame, of 2 to 64 KiB, and delay closed the window | The simulator, as above | A tick fills the window, which opens during stalls. The two were only measured together |
| Each search of the disk wrote all uncommitted rows again | 33% of a lagging member's profile | A row is written once, and only for a search of its table. In a change of epoch, searches fell from 22% to 3% |
| A turn read each connection for 1 ms | By reading the code | It reads for half as long as it has waited, up to 50 ms. Not measured by itself |
| A fetch brought 256 KiB a round trip | By reading the code | Answers double up to 2 MiB. Not measured by itself |
| A member left a source whose window had just opened, for an untried one | It went through each peer's slow start | It stays while the source speeds up, and catches up after 13 stalls instead of 20 |
| A batch that waited behind its origin's others was fetched as well | 1.57 MB were sent for 0.8 MB | It is awaited while earlier ones arrive: under 0.92 MB |
| A handover's forks were fetched one at a time | A liar made 14 a second, and a member fetched 1.5 | Up to 32 whose parents are held go at once, and later pages are longer. The third round took 3 s instead of 12 |
| Rounds were 2.5 s apart, however long one took | The group was not level once in 180 s. With syncs of 1 s, correct members asked for a round every 14 s by themselves | A change gets at most a quarter of the time, up to a pause of 30 s |
| A reader's room was counted from the history's size, which the windows alone could exceed | Most of the failed run's `missed` counts were of events that had been delivered to the log | Each lane has that room too |

Repeated reads of short rows, and of absent ones, took half of a change of epoch, so they are now cached.

## Telling a stall from a queue

The old window had two patches for stalls: a floor for links that had once been fast, and a discount for the delay of lone frames. A new connection on a busy machine met neither condition.
One rule replaces both: a queue lets frames through one by one, and a stall lets them through together. An empty ping leads each burst, so that even one frame can show which it was.

| Variant | An urgent alarm beside a file, 16 members on shared uplinks of 250 kB/s | Of 2.5 MB/s, with syncs of 3 ms |
|---|---|---|
| The old window | 0.15 to 0.21 s | 0.06 to 0.10 s |
| Together means between two writes to the link | up to 1.7 s, since a congested link is not written | up to 0.12 s |
| **Together means within 2 ms, and the window doubles** | 0.15 to 0.22 s | 0.06 to 0.12 s |
| The same, but it quadruples | 0.16 to 0.20 s | 0.11 to 0.24 s |

A liar can feign stalls, so the window stops growing at two seconds of what the link carries. With one second, members whose syncs take 0.2 s did not keep up. Before, a liar could keep a queue of about half a second.

## Wrong guesses

We first put rounds ten seconds apart. That made each one worse, because the liars' forks piled up for longer, and half of the members then stayed behind. The profile showed only slow reads. The cause appeared once we printed what each member was waiting for.

## What is left

Seven members and their recorder on one core are short of processor time, with a flat profile, and still report `missed` with a history of 16 MiB. A lagging member also throws away pushed batches for which it has no room, and fetches them later.

## Memory

One fault run had reached 108 MiB. To reproduce that, every member was given files on its input as fast as it would take them, with a share of 8 MiB, and one was paused for three seconds. Each figure is the largest peak of one run, in MiB.

| Each added to the last | 4 members | 16 members |
|---|---|---|
| Before | 118 | 149 |
| One heap for all threads | 102 | |
| `--urgent` reads 16 MiB ahead instead of 32 | 88 | 140 |
| Links share their bodies, and one budget for windows and frames | | 109 |
| It reads 8 MiB ahead | | 95 |

Mapping every block above 256 KiB by itself, with one heap, saved 3 MiB in the benchmark `files`, and raised its median delay from about 30 ms to 50. It was not kept.
