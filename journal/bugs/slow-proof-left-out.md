# A protocol that was found in time was left out of the answer if its proof was slow

Status: fixed

Rank 1. Found by reading the manual's own limits, on release 0.4.0.

**How it showed.** A proof of over 30 s gave `none-found`, and one of over 1 to 10 s gave a dearer answer.

**Cause.** The same timers as in [queued-proof.md](queued-proof.md).

**Fix.** The only protocol has no limit. A checked find no longer waits behind the slow proof of a cheaper one. A cheaper protocol has
[its own entry](cheaper-find-left-out.md).

**Tests.**

- `test_a_request_waits_for_the_proof_of_its_only_protocol_however_long` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_checked_find_does_not_wait_behind_the_slow_proof_of_a_cheaper_one` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)

**Costs and choices.** A request whose only find needs shards waits for them.
