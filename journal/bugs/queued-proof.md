# In a burst, easy requests were answered `none-found` because their proofs waited in a queue

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** Of 210 easy requests on 2 workers, those still open after 30 s ended `none-found`, although each search had found a protocol.

**Cause.** A request waited 30 s on the clock for the proof of its only protocol, whether or not anybody was computing it. The 1 to 10 s for a cheaper protocol
ran in the queue too.

**Fix.** A request with no protocol waits for every find that fits, with no limit. One that has a protocol allows another's proof so much CPU time, which the
worker measures (`worker/pace.py`). The costs of unproven finds are saved with the cell's effort, so the ledger refuses to close past them, and a new
coordinator that has lost a find searches again. A search that finds nothing now needs 20 CPU-seconds, or 5 if its cell has a protocol and has stopped gaining,
where 1 was enough on a crowded cluster.

**Tests.**

- `test_a_request_waits_for_the_proof_of_its_only_protocol_however_long` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_cheaper_protocols_allowance_is_not_used_up_while_its_proof_waits` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_find_that_is_lost_with_its_coordinator_and_worker_is_searched_for_again` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_search_that_has_had_little_cpu_time_is_not_given_up` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)

**Costs and choices.** Hopeless requests take longer on a crowded cluster. A cell's record has two more fields.
[trouble-costs-time.md](../requests/trouble-costs-time.md) has the figures. Saving the finds' texts was rejected, since every report of the coordinator would
carry them.
