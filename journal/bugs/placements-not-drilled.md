# Past 50,000 placements, a live run drilled only some

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** At n=32 under `crash:5`, the drills covered about 4,200 of 201,376 placements.

**Cause.** Each placement had its own drill, their number reaches hundreds of millions, and a set of drills had to fit one frame.

**Fix.** Past 50,000, placements that differ only in nodes that no rule tells apart share a drill. The checker refuses a protocol that has over a million even so, and up to that many
are drilled. A long set travels in pieces.

**Cost.** On a busy machine, a ring of 32 takes 3.4 s under `crash:5`, and 8.9 s and 500 MB under `crash:6`, which has 906,192 placements. The drills' frames changed, so all hosts of a run need this release.

**Tests.**

- `test_every_placement_is_drilled_though_there_are_very_many` and `test_a_set_of_drills_that_is_longer_than_a_frame_arrives_whole` in [test_drills.py](../../tests/live/test_drills.py)
