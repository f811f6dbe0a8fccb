# After a withdrawal or a restore, `--prefer simplest` got a longer protocol

Status: fixed

Rank 3. Found by a reading during the testing of the cluster, and shown in the scheduler with scripted workers.

**Cause.** A request has doubted texts proved again only if they would improve the front. The shortest text is usually beaten on cost.

**Fix.** The ledger keeps such a request open while the repeated proof of a shorter text that fits is queued, and refuses to cancel that proof. `--first` does not wait. No other request waits for a `repeated-proof` task.

**Test.** `test_it_waits_for_the_new_proof_of_the_simplest_text` in tests/coordinator/faults/test_open_in_doubt.py.

**Cost.** That proof keeps its place among the repeated ones, so on a large ledger the request may wait for most of them.
