# A request that had a protocol waited as long as another's sharded check

Status: fixed

Rank 2. Found by a reading of the fixes to jobs.

**How it showed.** With a sharded check for each worker, the proof of a cheaper find got no host, and the request stayed open.

**Cause.** The allowance counted only computing, and a proof that waits for hosts does none.

**Fix.** The time in which other checks hold every host counts as a try of its own. A request with no protocol still waits.

**Tests.**

- `test_a_proof_that_other_checks_leave_no_host_holds_up_only_a_request_with_no_protocol` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)

**Cost.** Such a request can close without the cheaper find, which has already outgrown one worker. The find shows as `cheaper` once it is proved.
