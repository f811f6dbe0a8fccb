# After a skip, a new member can get an origin's older line after a newer one

Status: open

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in about one changing run in 1,500.

**How it showed.** A member joins a group whose short histories have turned over, across several epochs. It skips in an origin's newest stream, gets
the rest of that, and then gets a line from an earlier epoch. Both came as `replayed`, with the right versions. On an earlier build the older one
twice came as a `delivery` with `late`, at a member that had been paused.

**Cause.** Not established. A skip passes the value that names the streams before it, and the member then orders only those streams that it knows
its peers to have pruned. The older line seems to come from one that it learns of later.

**What was tried.** Waiting for every known stream of the lane, up to its stable slots, did not cure it.

**Test.** `test_a_new_member_gets_no_older_line_after_a_newer_one` in [test_simulation.py](../../tests/controller/test_simulation.py). It names a seed, so
it is not strict: a change to the controller may give that seed another story.
