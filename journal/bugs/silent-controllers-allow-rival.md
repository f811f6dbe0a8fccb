# Silent controllers let an old folder sign a rival epoch

Status: fixed

Rank 2. Found by the review of the project's own records.

**How it showed.** An apply from a restored folder wrote a second epoch N with only a note.

**Cause.** Silence counted as consent.

**Fix.** A group is blocked unless a quorum answers, or the operator passes `--offline`.

**Cost.** A group that is down, or not yet installed, needs `--offline` for a further epoch.

**Tests.** `test_no_epoch_is_signed_while_too_few_controllers_answer` in `tests/fleet/rollout/test_restored.py`.
