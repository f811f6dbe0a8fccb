# A batch of sizes does not yield to its sender's single requests

Status: fixed

Rank 3. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** Beside such a batch a single request had 2 CPU-seconds in 18 s, and alone 21.

**Cause.** Only claims on networks were marked as a batch's.

**Fix.** A size's claim yields while all its requests belong to batches. Their proofs and live runs still share the single requests' lane.

**Tests.** [test_batches_of_sizes.py](../../tests/coordinator/sharing/test_batches_of_sizes.py).
