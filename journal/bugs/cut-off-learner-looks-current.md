# A learner that was cut off looked current

Status: fixed

Rank 3. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** `status` said 0 behind, and a withdrawn policy was still handed out.

**Cause.** The coordinator copied the learner's own figure.

**Fix.** It works that out from the ledger, warns of a learner that is stuck, and drops a policy of another lineage.

**Test.** `test_a_learner_that_is_cut_off_is_behind_and_its_outdated_policy_goes_to_nobody` in `tests/coordinator/faults/test_learner_watch.py`.
