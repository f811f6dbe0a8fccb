# A lost folder's broadcast is confirmed after a later one has passed it

Status: fixed, unless a program asks after the lane has been joined twice

Rank 1. Found by the simulator (`--relapses`, seed 630000674). It lies within the fault model: one liar and one restored image among seven, under `byzantine:2`.

**How it showed.** An origin sent two lines that reached one peer, and went back to an image. Its next run sent two more, which were confirmed. A third run adopted the first two from that peer and confirmed them too, although every member delivered them after the later ones.

**Cause.** An earlier run's batch was given up only if a head beside it was marked as informed. A batch that is signed early, and confirmed once the answers have come, does not bear that mark.
Two more ways led to the same answer. A join hid the fork before the batch was judged, and `confirmed(id)` of a stable batch did not look at the other heads at all.

**Fix.** Any head beside the batch counts if its run's number is higher, or the same and the batch is early, unless it is this run's own and can no longer be confirmed. The origin judges its waiting batches before it signs a join, and `confirmed(id)` says that it cannot know.

**What failed.** Counting every head of the same number gave up a confirmed batch whose run's older head lay before a gap, as after the restore of an old image.

**Cost.** After two lost or restored folders, a batch may be reported `unconfirmed` although its rival was never confirmed either.

**What is left.** `confirmed(id)` looks at the heads, or at those of the lane's last join. After a second join, which takes a second fork, its answer for a lost folder's batch says only that a lasting set holds it. Finding the earlier joins would take a walk through the whole history.

**Tests.** The first four of `tests/controller/simulation/test_left_behind.py`. Its last shows what is left.
