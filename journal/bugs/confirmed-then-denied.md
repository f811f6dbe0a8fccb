# After a lost folder, `confirmed(id)` raises `NotConfirmed` for a confirmed broadcast

Status: fixed

Rank 1. Found in the testing of controllers' starts, by reading the code, and shown on real processes. Release 0.6.0 does not have it.

**How it showed.** A member restarts while its partner, or three of seven, are away, and broadcasts. They return, and the broadcast is confirmed and delivered everywhere.
The member loses its folder and catches up. `confirmed(id)` now raises `NotConfirmed`, and an alarm says that "the member stopped before enough peers had told it its past". A program may then repeat the command.

**Cause.** Only the origin's folder records that an early batch was judged sound. `Confirming.is_confirmed` and `expect` go by `header.informed`, and `_judge` gives up every early batch of another run.

**Fix.** Each claim lists the runs and lanes whose early batches were sound, up to 128. Peers keep a key's last settled claim, and each run takes the list over. Beyond that, `confirmed(id)` says that it cannot know.

**Test.** `test_an_early_line_is_still_confirmed_after_a_lost_folder` in `tests/controller/simulation/test_starts.py`.
