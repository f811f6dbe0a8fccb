# With one worker, a slow proof that nobody needed stopped every search

Status: fixed

Rank 2. Found by the testing of the fixes to jobs. Release 0.4.0 has it too.

**How it showed.** In `journal/bugs/scripts/jobs/slow_proof_stops_search.py` at 3b2959cd, the only worker proves an oversized find in the background. A second request for that cell
stayed `queued` until the proof had ended, once for over 135 s, and so did a request of another cell.

**Cause.** Every proof of a cell that has a request counts as awaited, and while any job was awaited a lone worker did not search. So the request's clock never started,
and its allowance never applied.

**Fix.** The search gives way only for the first 2 s of an awaited job's first try. After that they share the worker.

**Tests.**

- `test_the_only_worker_searches_beside_a_slow_proof_that_nobody_needs` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)
- `test_the_only_worker_searches_beside_the_slow_proof_of_a_requests_only_protocol` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)

**Cost.** On one worker, a proof or live run of over 2 s is slower while something is searched.
