# A request waits for another engineer's proof, even after a cancel

Status: fixed

Rank 2. Found by the design review of release 0.8.0.

**How it showed.** A request with `--time 0` and a small installed plan was still open after 600 s, because another's installed plan needed shards.

**Cause.** Proofs were kept on the problem, and a request with any installed plan awaited them all.

**Fix.** The proof of an installed plan belongs to the requests that name it, and ends with the last of them. See [who owns what](../requests/owners-and-states.md).

**Tests.** `test_a_request_waits_for_no_proof_of_anothers_installed_plan_and_a_cancel_ends_that_proof` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
