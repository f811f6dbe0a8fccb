# A coordinator that was cut off from the ledger went on directing the workers

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** Workers changed sides five times a second, and each time the old coordinator stopped their jobs. A check of 2 s never ended.

**Cause.** A coordinator learned that it was deposed only from the ledger, and workers obeyed any epoch.

**Fix.** Polls and the beacon carry the newest epoch with its ledger. A coordinator that hears of a newer one steps down, which also sends the learner on. A
worker ignores orders of an older epoch.

**Tests.**

- `test_only_a_later_epoch_of_its_own_ledger_deposes_it` in [test_deposed.py](../../tests/coordinator/faults/test_deposed.py)
- `test_a_worker_obeys_no_coordinator_older_than_one_it_has_heard_of` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
