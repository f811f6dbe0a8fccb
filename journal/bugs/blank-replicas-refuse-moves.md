# An empty replica takes no moves from its callers, and is never filled

Status: fixed

Found by the testing of the fixes to the ledger and to rollouts.

**How it shows.** Three replicas were moved. The other two lose their disks, and start with the old list. They are still `recovering` after 60 s.
Release 0.6.0 fills them in 2 s.

**Cause.** `Directory.hear` drops moves until the ledger is known. A blank disk learns its ledger from the answers to its probes, which go to the old
addresses.

**Fix.** If no listed address names a ledger, an empty replica begins with its caller's.

**Tests.** `test_empty_replicas_with_the_old_list_learn_the_moves_from_those_that_call` in `tests/ledger/membership/test_old_machines.py`.
