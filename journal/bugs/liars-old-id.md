# A liar's old id is a second delivery after a lost disk

Status: open

Rank 2. Found by the simulator, on release 0.4.0.

**How it showed.** A member loses its disk, misses a liar's pruned broadcast, and gets the same id again as a `delivery`.

**Cause.** Nobody has the id any more, and a liar's ids need not rise.

**What was tried.** Calling every broadcast of that origin `replayed` after a gap would do so for correct origins too, for ever. Peers could vouch for
each origin's highest id, which is not built, and would not cover what only the lost disk had. The liar gains nothing, since it may send the payload
under a new id.

**Test.** `test_a_liars_old_id_is_no_second_delivery_after_a_lost_disk` in [test_open_limits.py](../../tests/controller/test_open_limits.py).
