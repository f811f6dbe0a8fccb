# How shards share the work

## No barriers

Level-by-level search would wait for the slowest of 200 machines some 95 times at n=19. Shards run freely instead. The
end is seen by two rounds of reports with no activity between them, and is then proved by the accounts, so a mistake
in seeing it gives inconclusive.

## Which states first

The first version expanded states in order of arrival. Sampling the tree of `wrong-echo-quorum.rbp` showed the price:
at n=18 the first violation lay behind an estimated 3.4 billion states, twice the whole space of the right protocol,
while the depth-first local checker met it after 572. One process, taking a given number of the newest states at a time,
stored this many before the violation:

| At a time | n=12 | n=14 | n=16 |
|---|---|---|---|
| all (breadth first) | 1,377,789 | 17,694,879 | about 240 million, by sampling |
| 200,000 | | 2,597,140 | 4,158,545 |
| 4,096 | 71,427 | 104,625 | 136,126 |

A range takes its newest states once it has 32,000 waiting, and its oldest until then, to keep work in hand.

The gain is less certain than that table suggests, since uneven delays and ranges taken in turn already let some branches run
far ahead. In the simulator, at n=12 on ten shards, the violation came after 28,093 expansions, and after 42,685 with the oldest
first. Newest first stays, so that finding a violation does not rest on such luck. It was not enough: see
[finding-violations.md](finding-violations.md).

## Who owns a state

### The problem

The first design hashed the whole state, so every successor travelled. It reached 37 to 45% parallel efficiency on 32
processors and 13% on 194 machines. There, a worker's share was 16 s of work, its process ran for 42 to 57 s and the
network tunnel for 13 s more. So perfect balance would have given about 25%: the messages had to go. The rest of the
125 s was waiting for one slow machine. A 0.15 s speed test weighed the ranges, and never predicted which that would be.
It is in the history, at commit 429ed82.

### Options

| Option | Messages | A slow machine | Outcome |
|---|---|---|---|
| A cache of states sent lately | The same, as a tree has no duplicates | The same | Not built. |
| Compressed or larger batches | Fewer bytes, but each state is still handled at both ends | The same | Not built. |
| Idle shards expand a busy one's frontier | Twice as many for what is lent | Fixed | Not built. It was our plan, until the sum above. |
| Hash the bits that few steps change | Few | The same | Built. |
| That, and move ranges that are not begun | Few | Fixed | Chosen. |

`python -m benchmarks.alternatives.shard_orders` runs the last two beside the first design's hash: Bracha at n=12, ten
simulated workers.

| | Whole state | Key | Key and moves |
|---|---|---|---|
| Bytes posted for each state | 21.0 | 0.12 | 0.12 |
| Time with one worker at half speed, over all at full speed | 1.79 | 2.01 | 1.06 |

The best possible in the last row is 1.05. A key alone is worse there than no key, so the two came together.

We read the abstracts of two earlier works, after building ours. A [Dartmouth report](https://digitalcommons.dartmouth.edu/cs_tr/144/)
also partitions by a random walk and remaps classes of states at run time.
[Orzan, van de Pol and Espada](https://ir.cwi.nl/pub/14576) predict the crossing steps by abstract interpretation, and
accept some imbalance.

On 200 machines the same check now takes 14.6 to 20.7 s in five calm runs, against 125 s on 194. Three of them, at 15.3 to 17.0 s,
came before the fix under "Memory". The times of two still earlier runs were lost.

### Choosing the key

No bit is named in the code. A beam of 1,280 states goes down the space, and estimates how many steps change each bit.
It puts Bracha at n=19 at 5.1 billion states, which is right, and at n=16 and n=17 it is 14% and 18% high.

- Drawing the beam at random lost most families on the way down. The key at n=19 then had 69 bits, with an estimated 154
  million crossing steps. Drawing one state from each stretch of a level, and asking for 20 regions a range in place of 64,
  gave 47 bits and 4.5 million.
- We left out bits that hardly vary, since they add no regions. That was wrong where such a question is asked on the way
  to the regions: part of the way stayed inside ranges, and fed the others all through the run. Finished ranges were
  unpacked up to five times and ended at 8 to 11 bytes a state. With those bits in the key they end at 2.6.
- The same rule doubled the crossings in a space that is not a tree, so it applies only when crossings are few.
- The estimate can be far too hopeful under symmetry, where one step sets many bits. On four shards the spread of the
  ranges' sizes showed 36 regions a range for Bracha, 16 with a vote sent round a ring, and 1 to 5 for two small spaces of
  `optimistic.rbp`. So the director can give a key up, and start again without one.

Without a tree the key helps little: at `--reduce placements`, n=9, on four shards of a busy machine, a state took
2.06 µs with it and 2.53 µs without.

### Moving a range

Shipping a range's states would need a second protocol, with faults in the middle of it. A move is instead a small loss:
the old owner drops the range and the new one has it generated again. For that a range must take its books with it, so each
has its own store, and each travelling state carries a 4-byte label. The other way, for the old owner to go on answering
for what it had sent, needs no label. But it counts those successors twice, and tests could no longer demand the tallies of
a single process.

A speed is measured by the clock while the shard has work, so it sees a busy neighbour or a slow host.

`python -m benchmarks.shard.scale kill:0.5 pause:0.5 kill:0.9` tries this on 200 simulated machines whose speeds differ by two,
and one by five. With messages free of cost it reached 78% efficiency, with 292 moves among 3,200 ranges. Twenty killed or paused half way
cost 1.12 times the calm run, and twenty killed at 90% cost 1.32.

More ranges were not the plain gain that we expected. With 64 a shard the smaller indexes and lighter compression saved about 7% of the
time, and Python's scans of the ranges took half of that back, until the order of work was kept between slices.

### The grid

With almost nothing to send, the cost left is per peer. A mutual TLS handshake took 8 ms of processor time, both ends
together, on a busy machine, against 0.055 ms for a small message. For 200 workers that is 1.6 s each. When 200 processes
tried it at once on one overloaded machine, they had stored a million states after 44 s, and 34 healthy shards had been
fenced. A row and a column need 28 peers. Relays are stateless and unreliable, since the links already resend.

## Memory

A state at n=17 is 24 bytes and its index 5 to 11, so 32 bytes was out of reach without compression. Fingerprints would
fit, but are not exact, and regeneration needs states. Neighbours in a finished range differ in a few bits:

| Codec, on 27-byte states | Bytes a state | ns a state |
|---|---|---|
| zlib, level 1 | 5.3 | 162 |
| LZ4 | 8.4 | 41 |
| Zstandard, level 1 | 1.8 | 37 |

We use Zstandard at level -1 with a small table, which in a second test gave up about a byte a state for a third less time.
It is 7% of a shard's time. On 200 machines the workers still peaked at 32 bytes a state, and we first blamed the allocator. The cause was
that each compressed chunk kept a buffer as large as its input, which the shard's own count of its memory did not see. A copy of each
chunk brought it to 9.7. The border stays unpacked, since every loss and move sends duplicates to nearly all ranges.

## The idle seconds

The first design's shards sat idle for about 5 s of a 31 s run on 32 processors, and we did not know why. In three later runs it
was 5.5 to 6.2 s, beside 1.2 to 1.7 s with a key and moves, over the same transport. So we put it down to the fixed split: each
shard waited for whichever processor was sharing its core with the busiest neighbour. We did not trace it directly.
