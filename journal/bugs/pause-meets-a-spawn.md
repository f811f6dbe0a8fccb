# `chaos` hung for ever if it paused a role that was starting a process

Status: fixed

Rank 3. Found by running the tests on two cores, where `test_every_promise_holds_and_the_judge_would_see_each_broken` did not end in an hour.

**Cause.** A pause stopped a coordinator's whole process group, and waited for the coordinator. That was inside `vfork`, and could not stop before its stopped child had executed. The wait blocked the loop that carries the cluster's links.

**Fix.** The role is stopped first, and then its group.

**Test.** `tests/chaos/test_pausing.py`.
