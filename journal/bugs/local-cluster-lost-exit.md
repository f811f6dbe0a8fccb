# A command whose local cluster was stopped exited 2

Status: fixed

Rank 3. Found by the testing of access.

**How it showed.** `down` under `follow --data` gave the code for bad input.

**Cause.** The stop was raised as a plain `InputError`.

**Fix.** It has a class of its own, which exits 1. So does a cluster whose roles cannot start.

**Test.** `tests/launch/test_local_cluster.py::test_a_command_ends_when_its_cluster_is_stopped`.

**Cost.** None.
