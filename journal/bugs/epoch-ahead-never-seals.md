# A member that was one epoch ahead never sealed

Status: fixed

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** With epochs 2 and 3 it kept a removed member connected, and went on broadcasting in an epoch that the rest had left.

**Cause.** Only members of the newest epoch counted towards a seal.

**Fix.** Each open epoch has its own quorum, clock and word of peers.

**Test.** `test_a_member_that_is_an_epoch_ahead_cuts_a_removed_one_off_with_the_rest` in
`tests/controller/test_sealed_epochs.py` at b61f0fd, `test_a_member_that_is_an_epoch_ahead_goes_on_broadcasting` in
`tests/controller/test_sealing.py` at b61f0fd.
