# A drained cluster never finished a check that it held

Status: fixed

Rank 2. Found by the testing under load, on release 0.6.0.

**How it showed.** A check that outgrew its process waited for a host for ever, and its worker was never `drained`.

**Cause.** A draining worker was lent only for a shard that it already held.

**Fix.** It also hosts its own check. If that needs more hosts while all drain, it goes back to the queue.

**Test.** `test_it_hosts_its_own_check_and_hands_that_back_if_it_needs_workers_that_all_drain` in `tests/coordinator/sharing/test_draining.py`.

**Cost.** A check that goes back loses its progress.
