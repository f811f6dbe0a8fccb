# A feigned blank folder has a correct origin's broadcasts refused

Status: open

Found by the testing of controllers against Byzantine members, on real processes.

**How it showed.** Settings waited for the window, and an alarm had passed them. A Byzantine member then said that its folder was blank, and the settings were `refused`.

**Cause.** `Opening._has_ended` ends the running stream on one peer's word, and `Signing._take` refuses what an alarm had passed in an ended stream.

**Fix left to try.** Sign the passed lines in the old stream first.

**Test.** `test_a_liar_cannot_have_the_waiting_broadcasts_of_a_correct_origin_refused` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
