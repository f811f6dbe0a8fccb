# One liar forged through a member that had missed a change of model

Status: fixed

Rank 1. Found by the testing of liars, on release 0.4.0.

**How it showed.** A member came back after a change from `crash:1` to `byzantine:1`, believed one witness for a made-up stream of the old epoch, and
became the second witness for all.

**Cause.** A sealed epoch judged by its own threshold for ten seconds after each start.

**Fix.** No value is taken without its origin's signature, and none before the peers have said which epochs are sealed. A sealed epoch judges nothing.

**Test.** `test_a_member_that_slept_through_a_change_of_model_believes_no_lone_witness` in
`tests/controller/test_sealed_epochs.py` at b61f0fd, `test_a_member_that_was_cut_off_during_a_change_of_model_takes_no_forged_vote`
in `tests/controller/test_sealed_epochs.py` at b61f0fd,
`test_nothing_is_added_to_an_epoch_without_signers_once_all_have_had_the_same` in `tests/controller/test_handover.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
