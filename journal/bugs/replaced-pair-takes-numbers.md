# Two replaced machines took their numbers back

Status: fixed

Rank 2. Found by the testing of the ledger under restores and moves.

**How it showed.** Two replaced processes restarted and answered each other. Both replacements lost their votes, and the ledger stopped.

**Cause.** One answer from anyone allowed a claim.

**Fix.** A claim needs three others that answer the process or one that answers it, or an attestation.

**Tried.** Without the exception for an attestation, three attested replicas never claimed. Four replaced processes that reach each other can still claim.

**Tests.** `test_old_machines_that_start_again_take_no_number_and_stop_nothing` in `tests/ledger/membership/test_old_machines.py`.
