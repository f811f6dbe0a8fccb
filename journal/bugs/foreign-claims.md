# An earlier ledger's replicas ended the votes of a restored one's

Status: fixed

Rank 2. Found by the testing of the ledger under restores and moves.

**How it showed.** Old machines started again, and three restored replicas said that another process had taken their place.

**Cause.** Claims were merged from any header.

**Fix.** Claims count only within one ledger, and a blank disk takes none until it knows its ledger.

**Cost.** A blank disk needs one more round of probes.

**Tests.** `test_old_machines_that_start_again_take_no_number_and_stop_nothing` in `tests/ledger/membership/test_old_machines.py`.
