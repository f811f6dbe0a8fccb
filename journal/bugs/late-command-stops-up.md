# A command stopped a cluster that it had not started

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** A suspended `search` woke after `down` and `up`, and stopped the new cluster on its way out.

**Cause.** It watched and stopped whatever ran in the folder.

**Fix.** A command watches and stops only the cluster that it joined.

**Tests.**

- `test_a_command_leaves_the_cluster_that_took_the_place_of_its_own` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py)
