# A check that filled its shards waited behind a proof that nobody waited for

Status: fixed

Rank 2. Found by the testing of the fix for [a shortage of hosts](shortage-of-hosts-is-the-verdict.md), which caused it.

**How it showed.** In the script (`journal/bugs/scripts/foundry3/spare_proof_holds_up_check.py` at 3b2959cd), an ended request leaves a find's proof on shards, where it may take days. Another engineer's check, which was too large, waited for its host without end.

**Cause.** Every loan kept one host. And a director that was lent none kept those that it had.

**Fix.** A proof that no request waits for gets hosts only after the checks that have filled their shards. A director keeps its hosts only while the coordinator does not answer.

**Cost.** That proof loses its states, and starts again afterwards.

**What is left.** A check that is too large says so only once it has had every worker, so it waits for [one check of each other engineer](sharded-flood-starves-a-large-check.md) that is ahead of it on shards.

**Tests.**

- `test_a_proof_that_nobody_waits_for_keeps_no_host_from_a_check_that_has_filled_its_shards` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_director_lets_go_of_its_last_host_only_when_it_is_told_to` in [test_proving.py](../../tests/worker/test_proving.py)
