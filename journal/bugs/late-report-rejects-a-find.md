# A withdrawal just after a find's proof made its request `none-found`

Status: fixed

Rank 1. Found by a search for more bugs like [the dropped installed plans](withdrawal-drops-installed-plans.md), in the scheduler with scripted workers.

**How it showed.** The scheduler read of a proof and of its build's withdrawal at once, and then got the worker's report. The request ended `none-found`, with or without a network.

**Cause.** A text whose job is done, and which the ledger does not serve, counts as refuted and is barred. A withdrawal undid that only for the reports that had come before it.

**Fix.** A job that saved its result before the latest dispute, withdrawal or restore, and reports it afterwards, is run again.

**Test.** `test_it_keeps_a_find_whose_proof_is_saved_before_and_reported_after` in tests/coordinator/faults/test_open_in_doubt.py.
