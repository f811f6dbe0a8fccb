# Commands said that a running cluster of 0.3.0 had "hit a bug"

Status: fixed

Rank 3. Found by the testing of upgrades.

**How it showed.** The new release was installed while a local cluster of 0.3.0 ran. `status`, `search`, `up` and the rest ended in "the coordinator hit a bug".

**Cause.** Each command makes itself a token, and a coordinator of 0.3.0 fails on the field that 0.4.0 added to tokens.

**Fix.** A command that finds such a cluster says which release it runs, and how to upgrade it. `down` and `ledger status` work on it as before. With `--cluster`
the client knows an earlier release by its words, since a coordinator now names its release when it fails. It says the same of a call that 0.3.0 lacks, such as
`atlas`. Against running clusters of both releases, the other commands that were tried either work or name the release.

**Cost.** `run/cluster.json` has format 2, with the same fields.

**Test.** `test_a_cluster_of_a_release_that_cannot_read_the_token_is_named` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py), and
`test_a_cluster_of_an_earlier_release_is_named` in [test_client_faults.py](../../tests/web/test_client_faults.py).
