# An `attest` that names an old disk loses saved records

Status: partly fixed

Rank 1. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** Three replicas save a record. Two of them are lost, the third comes back on an old copy, and the operator attests it with the two
that never had the record.

**Cause.** `attest` took the operator's word, and looked only at the logs of running replicas.

**Fix.** Each replica remembers the view that every other had last promised, and `attest` refuses a disk that has gone back behind it. A replica with
a disk fault still reports where its log ended. What remains cannot be fixed: if the copy is from the same view and every holder of the record is out
of reach, the three disks are exactly those of a run in which the record was never sent.

**Tests.**

- `test_a_disk_that_the_others_know_to_be_old_is_refused` in [test_attesting.py](../../tests/ledger/test_attesting.py)
- `test_attesting_an_old_disk_loses_nothing` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)
