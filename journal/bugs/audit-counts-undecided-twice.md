# An audit counts an undecided verdict twice

Status: fixed

Rank 3. Found by a review of the code.

**How it showed.** With each range saved twice, as after a pause or a takeover, an audit of two verdicts had four `undecided`.

**Cause.** Each saved range added its own count.

**Fix.** From format 7 on, a position that a saved range covers is not counted again.

**Tests.** `test_an_undecided_verdict_counts_once_though_two_workers_audit_it` in `tests/catalog/test_verdicts.py`.
