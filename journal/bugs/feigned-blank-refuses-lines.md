# A feigned blank folder has a correct origin's broadcasts refused

Found by the testing of controllers against Byzantine members, on real processes.

**How it showed.** Settings waited for the window, and an alarm had passed them. A Byzantine member then said that its folder was blank, and the settings were `refused`.

**Cause.** `Opening._has_ended` ends the running stream on one peer's word, and `Signing._take` refuses what an alarm had passed in an ended stream.

**Fix.** A blank folder ends the stream only once no broadcast waits that the other lane has passed. A first attempt looked only at the machine's own queue, and missed those that the runtime holds back for room.

**Test.** `a_feigned_blank_folder_has_no_broadcast_refused`.
