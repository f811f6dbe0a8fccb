# A link to the operator's key signed a second epoch N

Status: fixed

Rank 2. Found by the testing with ordinary files.

**How it showed.** Two different epochs 2 split a group.

**Cause.** The record lay beside the name that was typed.

**Fix.** It lies beside the key itself. One beside the link is still read.

**Tests.** `test_a_link_to_the_key_shares_its_record` in `tests/fleet/rollout/test_restored.py`.
