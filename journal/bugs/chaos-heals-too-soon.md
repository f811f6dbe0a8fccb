# `chaos` passed a cluster that hung under partial cuts

Status: fixed

Rank 2. Found by the testing of the cluster under faults, which broke release 0.4.0 in ways that `chaos` had passed.

**How it showed.** Every promise held, though a cut between two roles left jobs open for as long as it lasted, and adding a controller split its group.

**Cause.** No cut spared a process's other links, and every fault healed in seconds. No new controller ever joined. The judge sampled the ledger's passes,
allowed any `none-found` that had been searched for, and excused any alarm on a key that a writer had contradicted. The workers' build was never withdrawn.

**Fix.** Three partial cuts and each step of a group's growth hold until the work under them has ended. The judge has those checks.
[chaos-partial-cuts.md](../testing/chaos-partial-cuts.md) shows what each catches.

**Test.** `tests/chaos/test_partial_cuts.py`, `tests/chaos/test_controllers.py`, and six alterations in `tests/chaos/test_run.py`.

**Cost.** A run with every fault takes about a minute longer.
