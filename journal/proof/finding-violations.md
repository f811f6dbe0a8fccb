# The order in which a check looks for a violation

## The problem

A pass costs the same in any order. A failure does not, and an unlucky order turns `failed` into `inconclusive`.

We knew that shards could be far slower than one process to find a violation. To size that, we drew 11,069 near misses that
the re-checker fails, and gave 22 of them and two wrong examples to two shards. Three that one process fails within 1,533
states were inconclusive after 8 s and over 15 million states.

The same sample showed the opposite too, which we had not expected. One process left 10 undecided after 4 s, and shards, which
begin with every placement at once, failed 7 of those, three of them within 2,000 states. Depth-first search had
entered a part of the space with millions of states and no violation.

## One process

| Option | Of the 20 slowest in that sample | Outcome |
|---|---|---|
| Depth first | 10 undecided at 3 to 7 million states | Replaced |
| Start again with the rules shuffled, four times | 9 of those 10 still undecided at 200,000 | |
| After each slice of 400 KB, dive from a random waiting state | All failed, the worst at 1,169,432 | |
| The same from the oldest waiting states in turn | All failed, the worst at 180,896 | Chosen |
| The same with slices of 1,000 states | All failed, most of them sooner, the worst at 1,587,984 | More calls from Python for every pass |
| A trace from the re-checker's solution | It fails all ten in 0.04 to 0.25 s | Not built: it would have to name messages, and it only counts them |

The change swaps two entries of the stack, so it cannot lose a state, and the accounts would show it if it did. On 15,695 new
failed near misses:

| Took more states than | 10,000 | 100,000 | 500,000 | 2 million, the limit |
|---|---|---|---|---|
| Depth first | 44 | 27 | 14 | 12 |
| With dives | 40 | 13 | 2 | 0 |

Six of the 39 that took over 20,000 either way got slower, the worst from 23,873 to 284,516.

## Shards

| Option | Outcome |
|---|---|
| Make the shards' order depth first | Not built. A path changes owner as it goes, and shards need a wide frontier to stay busy |
| A scout beside the shards, for as long as they run | Not built. It takes a core and up to a whole process's memory from every large pass |
| The director first searches 200,000 states by itself | Chosen: four lines, and about 0.15 s on a pass |

The look fails all but 4 of the 15,695. If it finds nothing it is thrown away, so a pass still comes from the shards alone, with
the same count. Of the 24, none is inconclusive now, and the slowest took 4.8 s against one process's 3.3, before the dives.

## Whole commands

Three alternating runs of each version, on a 32-core virtual machine that ran nothing else, on a shared host:

| `check` | 0.2.0 | With both changes |
|---|---|---|
| The ring vote of `tests/check/test_limits.py`, with `--time 5` | inconclusive | failed in 0.32 to 0.39 s |
| `wrong-echo-quorum`, n=10, `--reduce placements --shards 16` | failed in 2.1 to 2.8 s | 0.80 to 0.95 s |
| Bracha's pass, n=12, `--reduce order` | 3.2 to 3.6 s | 3.4 to 3.7 s |
| The same at n=14 with `--shards 16` | 3.6 to 4.0 s | 3.5 to 4.4 s |
