# `keys` replaces more keys in turn than the group may lose

Status: fixed

Rank 2. Found by the design of [a rollout's guard](../live/guard-on-changes.md).

**How it showed.** Two certificates with `--new-key` stopped two members of four under one Byzantine fault.

**Cause.** Each was judged against the last epoch alone.

**Fix.** `keys` judges a change against every epoch that its files show as open, as a rollout does. `--closing` shows that they have closed.

**Test.** `test_a_second_key_is_not_replaced_before_the_first_replacement_has_closed` in tests/controller/certificates/test_keys_command.py.
