# The tests on two cores

A third of the test files ran on each of three pairs of cores, at 2488c30d, on a machine whose other work kept the load near 70.

- One third ended after an hour: 2,595 passed, and `test_work_ends_rightly_while_each_cut_holds` failed with a broken promise that named a coordinator. Its folder was deleted before it was read, so the promise and the cause are unknown. Six further runs of that test, on two cores under the same load, passed.
- One third hung in a fault test, which is [fixed](../bugs/pause-meets-a-spawn.md).
- The last third was stopped after an hour, with no failure so far.

The same test failed once more, at c84656c5, with a load of 150 on 32 cores. That time only the final reading was late: it went on for all 180 s, while about a fifth of its lookups timed out after five seconds and were asked again.
No answer was wrong. Nothing was changed, in the test or the system.
