# A replica that was stopped did not exit

Status: fixed

Found by `chaos`, whose first fault stopped all five replicas. The leader was still there twelve minutes later.

**Cause.** Its vetting processes had died, one of them inside a reply. The pool's thread waited for the rest of that reply, and saw no end of the pipe, because the replica itself held the other end. Python's exit waits for that thread.

**Fix.** A pool is now ended by closing that end first. The test is in [test_pools.py](../../tests/system/test_pools.py).
