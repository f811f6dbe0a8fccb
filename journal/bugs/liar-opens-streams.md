# After any change of epoch, one liar opens streams without bound and stalls the correct members

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes.

**Promise.** A liar uses only its own share of each member's memory, history and processor, and holds up no correct origin.

**How it shows.** `journal/bugs/scripts/epochs/liar_opens_streams.py` at b61f0fd7. Four members under `byzantine:1` change their keys. The liar never says that it has handed over,
and reports 500 new streams of its own a second as pruned in the sealed epoch. After a minute a correct member's urgent lines are overdue, where they
took 0.05 s, and health shows a correct member as `behind`. The load outlasts the liar's connection. The same bytes from a liar that has said that it has
handed over cost 0.01 cores.

**Cause.** `CatchUp.on_last` in `machine/catchup.py` opens and saves a stream on its origin's word alone (`Epochs.may_prune_alone`). It does not apply
`GENERATIONS`, and an epoch without liars has no such bound. Each stream is then skipped, reported to the peers and walked by the ticks. Each also raises
the number of unknown streams that the liar may report.

**Fix.** Its word opens no more streams than the old epoch allowed. An epoch without liars allowed any number, so there it has
the same share as [its parcels](parcels-open-streams.md).

**Test.** `tests/controller/test_lone_pruner.py` at b61f0fd.
