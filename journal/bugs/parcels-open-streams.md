# After a change from a crash model, a liar's parcels open streams without bound

Status: open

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

On real processes, `scripts/epochs/parcels_open_streams.py` left 4,101 streams after 40 seconds, and a correct member still used 0.92 cores five seconds
after the flood. With `--control`, 18,850 parcels left 2 streams and 0.01 cores. Each ran once, and the delay of correct origins was not measured there.

**Cause.** `is_sound` in `machine/signatures.py` applies `GENERATIONS` only if the parcel's epoch had liars. `Handover._may_land` in `machine/handover.py`
then opens the stream. `LONE_STREAMS` bounds only `CatchUp.on_last`.

**What might fix it.** A bound that all members apply alike, such as one on the streams that each carry lane may name. A count of the streams that a
member happens to know could split the sets.

**Test.** `test_its_parcels_open_a_bounded_number_of_streams` in [test_lone_pruner.py](../../tests/controller/test_lone_pruner.py), expected to fail.
