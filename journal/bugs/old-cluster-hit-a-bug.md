# Commands said that a running cluster of 0.3.0 had "hit a bug"

Status: fixed

Rank 3. Found by the testing of upgrades.

**How it showed.** The new release was installed while a local cluster of 0.3.0 ran. `status`, `search`, `up` and the rest ended in "the coordinator hit a bug".

**Cause.** Each command makes itself a token, and a coordinator of 0.3.0 fails on the field that 0.4.0 added to tokens.

**Fix.** A command that finds such a cluster says which release it runs, and how to upgrade it. `down` and `ledger status` work on it as before. A token of
this release that is sent to a remote cluster of 0.3.0 still gets that coordinator's error.

**Cost.** `run/cluster.json` has format 2, with the same fields.

**Test.** `test_a_cluster_of_a_release_that_cannot_read_the_token_is_named` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py).
