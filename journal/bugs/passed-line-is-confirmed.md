# A lost folder's broadcast is confirmed after a later one has passed it

Status: fixed, unless a program asks after the branches have been joined

Rank 1. Found by the simulator (`--relapses`, seed 630000674). It lies within the fault model: one liar and one restored image among seven, under `byzantine:2`.

**How it showed.** An origin sent two lines that reached one peer, and went back to an image. Its next run sent two more, which were confirmed. A third run adopted the first two from that peer and confirmed them too, although every member delivered them after the later ones.

**Cause.** An earlier run's batch was given up only if a head beside it was marked as informed. A batch that is signed early, and confirmed once the answers have come, does not bear that mark.
Two more ways led to the same answer. A join hid the fork before the batch was judged, and `confirmed(id)` of a stable batch did not look at the other heads at all.

**Fix.** Any head beside the batch counts if its run's number is at least as high, unless it is this run's own and can no longer be confirmed. The origin judges its waiting batches before it signs a join, and `confirmed(id)` says that it cannot know.

**Cost.** After two lost or restored folders, a batch may be reported `unconfirmed` although its rival was never confirmed either.

**What is left.** Once a join has been signed, `confirmed(id)` of a lost folder's batch that was not waiting says only that a lasting set holds it. A batch that really was confirmed may lie on a joined branch too, and nothing on disk tells the two apart.

**Tests.** The first three of `tests/controller/simulation/test_left_behind.py`.
