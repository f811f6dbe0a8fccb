# The fault test's aimed write no longer reached a leader that was cut off

Status: fixed

A fault of a test. Found by a full run of the tests, after one that had passed.

**How it showed.** With the planted bug "acknowledging at 2", `test_chaos_ends_by_itself_on_a_broken_cluster` saw no lost verdict. The run was still judged broken, by a request that had changed its ending.

**Cause.** `cut-minority` leaves the leader one follower, and sends a verdict at once. Workers now write through a follower of their choice, so the verdict reached that leader only if this was the one in four that it kept. In the failed run, all three were acknowledged just after a new leader was elected, and none was lost.

**Fix.** That fault's verdict goes straight to the leader, as it did in 0.9.0. Limits, timing, load and seed are unchanged, and the other writers still go through followers.

**Test.** Both tests of that plant in tests/chaos/test_planted.py.
