# A killed role left semaphores in /dev/shm

Status: fixed

Rank 3. Found on a machine that had run many fault tests.

**Cause.** A coordinator and a replica each used a `ProcessPoolExecutor`, whose queues take five named semaphores. Python's resource tracker removes them after a kill, unless it is killed with the same process group.

**Fix.** `system/pools.py` gives each process a socket of its own, which the kernel frees. That also replaced a use of the executor's private fields, for a process that died inside a reply.
Unlinking the semaphores early would have needed all processes started at once, and left a window. Giving the executor other locks would have needed more private fields.

**Cost.** With three processes and 24 callers on a loaded machine, echoing 10 kB took the caller 41 to 52 µs of CPU, against 73 to 141 µs before. For 500 kB it took 860 to 910 µs, against 770 to 1,590 µs. Each was run three times.

**Test.** `test_a_role_that_is_killed_with_its_whole_group_leaves_no_file` in [test_pools.py](../../tests/system/test_pools.py).
