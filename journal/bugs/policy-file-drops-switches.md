# `--policy FILE` switched every family on

Status: fixed

Rank 3. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** No family was off in the second cluster.

**Cause.** Only the file's tables were kept.

**Fix.** The whole policy is.

**Test.** `test_a_policy_from_a_file_stays_off_where_the_file_has_it_off` in `tests/launch/test_policy_options.py`.
