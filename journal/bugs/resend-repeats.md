# A broadcast that an upgrade sends again can be a second delivery

Status: fixed

Rank 3. Found by a reading of the controller, on release 0.6.0.

**How it showed.** A member that had pruned the first copy got the second as a `delivery`.

**Cause.** Only a converted history that held the broadcast made it `replayed`.

**Fix.** It is a `delivery` only where that history is whole, or reaches back before it. Such broadcasts also keep a version below all that a later run reads, so a restored copy cannot revive an old setting.

**Test.** `test_a_line_that_is_sent_again_is_no_delivery_where_it_may_have_been_pruned` in `tests/controller/machine/test_imported.py`.
