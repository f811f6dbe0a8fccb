# A test asked for the name of a process that had ended

Status: fixed

Rank 3, in the tests. Found by a run of the whole suite beside other load.

**How it showed.** `test_requests_outlive_a_coordinator_that_is_killed_under_load` failed with `NoSuchProcess`, before it had sent a request.

**Cause.** To find the coordinator, it listed all of the cluster's processes and then asked each for its name. A worker's short-lived child ended in between.

**Fix.** It reads the coordinator's own pid file. The load, the kill and the checks are the same. The other tests that list processes allow for one that ends.

**Test.** [test_real_cluster.py](../../tests/web/test_real_cluster.py)
