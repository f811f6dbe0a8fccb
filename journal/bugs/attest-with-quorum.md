# `attest` fenced healthy disks of a working ledger if the leader was out of the operator's reach

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** With the leader's port blocked, `attest` of three followers succeeded, and two disks were set aside.

**Cause.** The refusal needed both three recovered replicas and a visible leader.

**Fix.** Three recovered replicas are enough to refuse, and so is a leader that is bringing enough up to date. A leader that cannot be reached is
asked through a follower.

**Tests.**

- `test_a_quorum_is_seen_though_the_leader_is_out_of_reach` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
- `test_a_quorum_that_is_catching_up_needs_no_command` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
