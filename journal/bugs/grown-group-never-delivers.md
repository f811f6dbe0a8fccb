# A rollout that grew a group into more liars left the new members deaf

Status: fixed

Rank 1. Found by the testing of fleets, on release 0.4.0.

**How it showed.** Two old members held the history, and the new model needed three witnesses. All their later broadcasts waited behind it.

**Cause.** New members judged the old epoch by the new threshold, and nothing waited for them.

**Fix.** `group.json` names the earlier epochs. While a quorum says that one is open, new members fetch by its threshold, and the seal waits for them,
with a warning. `check_change` refuses what cannot be made safe, in `keys` and in the rollout.

**Test.** `test_a_group_that_grows_into_more_liars_hands_its_pruned_history_over_first` in `tests/controller/test_sealing.py` at b61f0fd,
`test_an_unsafe_change_is_refused_with_the_safe_steps` in `tests/controller/test_changes.py` at b61f0fd.

**Cost.** The larger number of liars holds only from the seal on.
