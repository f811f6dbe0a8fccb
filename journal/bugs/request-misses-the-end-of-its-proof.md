# A request waited for ever for a proof that had been overtaken

Status: fixed

Rank 2. Found by reading the code, after one of three studies of 4,000 requests on 504 workers with slow disks never ended. No state was kept of that run, so this cause fits it but is not shown to be its cause.

**How it showed.** Every task and live run was over, and no log had a warning, but a batch never closed.

**Cause.** Several requests wait for the proof of one find. Another request's task that only prices may read that plan from the ledger, or a better one, and report it before the prover does. The proof is then dropped as no gain. Only the end of a search or of an open proof had the waiting requests reviewed, and this was neither.

**Fix.** Whenever a search's best plan changes, all its requests are reviewed. A request that waits only for others' work is also reviewed every 15 s, so any other missed news costs only time.

**Test.** `test_a_request_whose_awaited_proof_is_overtaken_by_anothers_pricing_is_answered` in [test_backlogs.py](../../tests/coordinator/sharing/test_backlogs.py). Without the fix its request is still open after 100 s, and with it the answer comes before the first 15 s are over.

[test_late_pages.py](../../tests/coordinator/faults/test_late_pages.py) gives copies of one design late pages and reports in a random order, without the review every 15 s. It hangs on 3 of 150 seeds without the fix, and on none of 2,000 with it. It found no hang in the sharing of live runs, which was the first suspect.
