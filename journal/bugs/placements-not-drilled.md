# Past 50,000 placements, a live run drills only some

Status: open

Rank 3. Found by a reading of the project's own records.

**How it showed.** At n=32 under `crash:5`, the drills cover about 4,200 of 201,376 placements. The report gives both numbers.

**Cause.** Each placement needs a drill, and their number reaches hundreds of millions at n=32.

**Fix.** None was built. Both proofs cover every placement.

**Tests.**

- `test_every_placement_is_drilled_though_there_are_very_many` in [test_drills.py](../../tests/live/test_drills.py), expected to fail
