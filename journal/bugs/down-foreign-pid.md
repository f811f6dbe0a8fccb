# `down` in another container killed a stranger

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** It signalled an unrelated process with the supervisor's pid, and hung.

**Cause.** The lock crosses namespaces, and the pid does not.

**Fix.** `down` signals the pid only if that process has the cluster's two locks open. Otherwise it says where to stop the cluster.

**Tests.**

- `test_down_signals_no_process_but_the_supervisor` in [test_own_cluster.py](../../tests/launch/test_own_cluster.py)
