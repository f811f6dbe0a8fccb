# A busy coordinator kept the pages that it had sent

Status: fixed

Rank 3. Found by measuring the garbage of a coordinator under `benchmarks.scheduler.full_size`.

**How it showed.** Coordinators grew to over 1 GB on 504 workers. On one machine even the standby reached 508 MiB.

**Cause.** Each read of the ledger had a timer whose callback referred to itself. That cycle held the call's task, and so its reply of up to 4 MB. A busy coordinator does not search old objects for cycles.

**Fix.** The callback is a method. The standby now peaks at 180 to 250 MiB.

**Test.** `test_a_read_leaves_no_cycle_that_holds_its_reply` in [test_overload.py](../../tests/coordinator/faults/test_overload.py).
