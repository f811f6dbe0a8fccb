# A peer's old folder makes a sound origin give up its broadcasts

Status: fixed

Rank 3. Found by the testing of controllers under faults.

**How it showed.** A peer started on a copy from before a closing. The origin, which had run all along, reported six broadcasts as `unconfirmed`, and raised an alarm that it had lost its folder
(`journal/bugs/scripts/nodes/peers_old_copy_unconfirms.py` at 3b2959cd).

**Promise.** `unconfirmed` comes only in the cases that the manual lists.

**Cause.** From reading the code: the peer shows a header of the origin's present run, whose batch has been pruned and whose hash has been dropped. `Settling.see` takes it for another run's.

**Fix.** A header with this run's number, at a place whose hash was dropped, is its own.

**Test.** `test_a_peers_copy_from_before_a_closing_does_not_make_an_origin_doubt_its_own_run` in `tests/controller/simulation/test_starts.py`.
