# With under 64 MiB free, an easy request was answered `none-found`

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** The proof waited for room in the ledger, and after 30 s the small command that closed the request passed it.

**Cause.** The timer of [queued-proof.md](queued-proof.md).

**Fix.** The same fix. At most two workers hold a proof that cannot be saved.

**Tests.**

- `test_a_request_waits_for_the_proof_of_its_only_protocol_however_long` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_finished_check_that_waits_for_the_ledger_stays_on_its_worker` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
