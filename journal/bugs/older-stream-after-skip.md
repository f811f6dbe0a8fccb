# After a skip, a new member can get an origin's older line after a newer one

Status: open

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in about one changing run in 1,500.

**How it showed.** A member joins a group whose short histories have turned over, across several epochs. It skips in an origin's newest stream, gets
the rest of that, and then gets a line from an earlier epoch. Both came as `replayed`, with the right versions. In three runs the older one
came as a `delivery` with `late`, twice at a member that had been paused.

**Cause.** Not established. A skip passes the value that names the streams before it, and the member then orders only those streams that it knows
its peers to have pruned. The older line seems to come from one that it learns of later.

**What was tried.** Waiting for every known stream of the lane, up to its stable slots, did not cure it.

**Test.** `test_short_histories_break_no_promise_through_a_change` in [test_simulation.py](../../tests/controller/test_simulation.py). It names a seed, so
it is not strict: a change to the controller may give that seed another story.

**Seen since.** On real processes with `--history 1`, members that had been there all along got hundreds of lines out of order, and dozens as a `delivery`
with `late`, from origins that had lost no disk. It may have another cause.
