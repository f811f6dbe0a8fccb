# Cancelling one's batch ends another's request of the same id

Status: fixed

Rank 2. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** An operator's `cancel nightly` ended an engineer's request, and left the operator's batch running.

**Cause.** A batch was tried only if nothing else had the id.

**Fix.** The rule for shared ids now covers batches.

**Tests.** [test_shared_ids.py](../../tests/catalog/test_shared_ids.py).
