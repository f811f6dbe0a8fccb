# `status` said nothing of a worker that was left on 0.4.0

Status: fixed

Rank 3. Found by the testing of upgrades.

**How it showed.** In the script (`journal/bugs/scripts/operator2/old_worker_unnamed.py` at 3b2959cd), the worker took a lease and got no work. `status` neither listed it nor warned of it.

**Cause.** Its poll has other fields, and was refused as malformed before the scheduler saw it.

**Fix.** This release's poll has a new tag. Of an old one, only the stamp is read. `status` lists that worker as `old release`, and says to upgrade it.

**Test.** `test_a_worker_of_an_earlier_release_is_named_until_it_has_gone` in [test_deposed.py](../../tests/coordinator/faults/test_deposed.py)
