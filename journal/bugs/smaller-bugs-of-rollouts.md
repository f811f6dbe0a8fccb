# Rollouts and dossiers left things unsaid

Status: fixed

Rank 3, in 0.6.0. Found by the testing of the operator's tools.

**How it showed, and its cause.** `status.key` kept a deleted group. `fleet status` refused a rollout of 0.5.0. A group could not move to an empty rollout. Nothing said that a renamed controller needs an empty data folder, that a controller which was put back has a new key, or that a replacement loses a limit. The dossier lacked the plans' prices, delays and warnings. A full disk was blamed on the key's record, and `status.key` was taken for a member's old key file.

**Fix.** Each is now done or said.

**Test.** The tests in `tests/fleet/rollout/test_statements.py`.
