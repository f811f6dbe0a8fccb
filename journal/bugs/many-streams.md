# Past 4,096 streams, a new member stops

Status: fixed

Rank 2. Found by the testing of epochs and output.

**How it showed.** After 530 epochs, with one member dead, a new member delivered 4,096 of 4,235 broadcasts and no fresh alarm.

**Cause.** The first peer's list was cut at 4,096 streams that nobody else had named yet, and was never asked for again.

**Fix.** A list that was cut is asked for again once more streams are known. All members list in the same order, so that cut lists overlap.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_a_peer_whose_list_of_streams_was_cut_is_asked_for_it_again`.
