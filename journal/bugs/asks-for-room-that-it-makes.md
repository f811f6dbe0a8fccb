# A replica asks for room that it is about to make

Status: fixed

Rank 3. Found by a run of the whole suite.

**How it showed.** For a moment `status` told the operator to free space, while the replica deleted its own old state for the copy. The test below saw that now and then.

**Cause.** The advice stood while the replica waited to hear that three others had saved more, after which it may delete its state.

**Fix.** It is set only if that state would not make room, or is still needed when the loan has gone stale.

**Test.** `test_a_replica_whose_own_state_takes_the_room_for_a_copy_is_filled` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py), unchanged. With the others' word
delayed by 1.5 s, it failed without the fix and passed with it.
