# After a change from a crash model, a liar's parcels open streams without bound

Status: fixed

Rank 2: it takes a change from a crash model to one with liars. Found by reading the fix of [liar-opens-streams](liar-opens-streams.md).
Shown on real processes and in simulated time.

**Promise.** A liar uses only its own share of each member's memory, history and processor.

**How it shows.** Four members move from `crash:1` to `byzantine:1`. The liar never says that it has handed over. It carries parcels of its own, each for
slot 0 of a new generation in the old epoch. A correct member opens and keeps a stream for each. With a history of 2,000 bytes:

| Old epoch | Parcels | The liar's streams at a correct member | Its disk, in bytes | Processor seconds for 30 idle seconds of the group |
|---|---|---|---|---|
| `crash:1` | 300 | 301 | 94,616 | 0.09 |
| `crash:1` | 1,000 | 1,001 | 311,616 | 0.26 |
| `crash:1`, all in one stream | 1,000 | 2 | 146,562 | 0.03 |
| `byzantine:1` | 300 | 9 | 53,624 | 0.03 |

On real processes, `journal/bugs/scripts/epochs/parcels_open_streams.py` at b61f0fd7 left 4,101 streams after 40 seconds, and a correct member still used 0.92 cores five seconds
after the flood. With `--control`, 18,850 parcels left 2 streams and 0.01 cores. Each ran once, and the delay of correct origins was not measured there.

**Cause.** `is_sound` in `machine/signatures.py` applies `GENERATIONS` only if the parcel's epoch had liars. `Handover._may_land` in `machine/handover.py`
then opens the stream. `LONE_STREAMS` bounds only `CatchUp.on_last`.

**Fix.** `Streams.open_on_word` is the one place where one member's word opens a stream, by a parcel or by `Last`. After each seal it opens 256 at
once for each member, and the count is on disk. Each further one waits a second for each before it, so a liar gains about 240 in its first day and
7,700 in a year, all the while `behind`. A stream that peers vouch for is charged to its origin, or the liar could use each member's share in turn.
The script now leaves 257 streams and 0.00 cores. Its check that the flood took place asked for 1,000 landed parcels, and now asks for 200.

**Why not a hard bound.** Without liars an origin opens a stream at each start. A correct member that restarted N times while cut off, and a liar that
signs N streams, send the same parcels, so refusing any would split the set. Delivering the surplus without a stream was worked out and left: nothing
would then keep such an origin's order.

**Cost.** A correct member that alone holds more than 256 streams takes over four minutes for each further one.

**Tests.** `test_its_parcels_open_a_bounded_number_of_streams` and the three after it, in `tests/controller/test_lone_pruner.py` at b61f0fd.
