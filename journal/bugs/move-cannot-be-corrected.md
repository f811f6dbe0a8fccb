# `ledger move` took another replica for the old process

Status: fixed

Rank 3. Found by the testing of the ledger under restores and moves.

**How it showed.** A move was refused for good once another replica had the old address.

**Cause.** The number of the process that answered was not compared.

**Fix.** It is.

**Tests.** `test_a_replica_may_move_after_another_has_taken_its_address` in `tests/ledger/membership/test_old_machines.py`.
