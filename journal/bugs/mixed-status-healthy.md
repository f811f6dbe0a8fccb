# With releases mixed, `status` said that all was well, or advised `attest`

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** Two replicas were upgraded and three were not. Nothing was saved, and `ledger status` exited 0. In other runs old replicas stopped
with a `ValidationError`, and it advised `attest`.

**Cause.** Replicas of two releases understood some of each other's messages. A status named no format, and a leader counted as healthy even if it
saved nothing.

**Fix.** Messages are tagged with the format, so releases take nothing from each other. A status carries its format and whether the leader's view has
a commit. `status` names the replicas to upgrade, and `attest` refuses.

**Tests.**

- `test_replicas_that_missed_the_upgrade_are_named_and_nothing_else_is_advised` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
- `test_a_leader_that_saves_nothing_is_not_called_healthy` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)

**Costs and choices.** While releases are mixed, each replica logs the messages that it refuses.
