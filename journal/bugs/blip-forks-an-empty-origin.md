# One reset makes an origin on an empty folder reverse its broadcasts

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** In a group of four, an origin lost its folder, and its links were reset once as it fetched its own past. Its next ordinary broadcast was confirmed, and came before its earlier confirmed ones, both there
and at a member that caught up later (`journal/bugs/scripts/nodes/blip_forks_an_empty_origin.py` at 3b2959cd). All peers ran and held them.

**Promise.** Each origin's broadcasts come in its order. The known exception is for urgent ones, with no holder in reach.

**Cause.** From reading the code: a fetch that a reset ends counts as `tried`, so `Starting.has_caught_up` no longer waits for that head of an earlier epoch, and the origin signs a fork. See also [up-before-the-history.md](up-before-the-history.md).

**Fix.** A start [is informed only once it has the heads that its peers show](confirmed-commands-reversed.md), however often a fetch fails.

**Test.** `test_a_reset_does_not_make_an_empty_folder_fork_its_lane` in `tests/controller/simulation/test_starts.py`. The script passes.
