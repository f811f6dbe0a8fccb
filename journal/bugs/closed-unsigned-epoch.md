# A stalled link in the first change after an upgrade cuts a member off from an origin for good

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes.

**Promise.** Every accepted broadcast of a correct member reaches every correct member, and changes of epoch are not faults.

**How it shows.** `journal/bugs/scripts/epochs/closed_unsigned_epoch.py` at b61f0fd7, under `crash:1` and `crash:2`. Three members of release 0.4.0 are upgraded, and run the
manual's epoch with new keys. a and b get the files. a's links stall for four seconds, in which c gets its files and a broadcasts one line. b never
delivers another line of a, although all are confirmed. It shows every member as `up`, with no warning, and a shows it as `behind`. A restart of all
and another epoch change nothing. Without the stall, or with a signed first epoch, every line arrives.

**Cause.** The comparison, now in `machine/unsigned.py`, closes the unsigned epochs when every peer is connected with the new keys and its last
report equals this member's. It does not ask whether the peer had sealed when it reported. a still fills slots in epoch 1, and b then refuses them in
`Epochs.may_exist`. a's later values name those slots in `after`, so they wait for ever in `Order._awaited`.

**Fix.** A peer counts only once it has said that it has sealed, which follows its reports of all that it took before. What it gains later, another member has
reported. A value also never waits for slots that can no longer be taken.

**Test.** `test_an_epoch_without_signers_is_not_closed_on_the_word_of_a_member_that_still_runs_it` in `tests/controller/test_handover.py` at b61f0fd.
