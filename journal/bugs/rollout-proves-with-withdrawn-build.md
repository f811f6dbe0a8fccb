# A rollout took a proof from a withdrawn build

Status: fixed

Rank 3. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** After a restore, a protocol that only withdrawn builds had proved was signed into a new epoch.

**Cause.** Nothing compared the command's own checkers with the ledger's withdrawn builds.

**Fix.** A rollout asks for those before it proves anything.

**Test.** `test_a_rollout_takes_no_proof_from_its_own_build_once_that_is_withdrawn` in `tests/cli/test_doubted.py`.
