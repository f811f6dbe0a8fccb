# A gap that is no longer than a value that waits for ever is skipped by one member

Status: fixed

Rank 1: a split, by one liar. Found by comparing the code with `testbed/controller/gaps.pml` at b61f0fd, which had the right rule.

**How it showed.** Two members hold a liar's value that [waits for ever](waiting-value-blocks-skip.md). The liar claims a gap of just that slot, and all endorse it. The third member skips
and delivers what follows. The two never do.

**Cause.** An agreed gap counted only if it went past what the member had taken.

**Fix.** It counts if it goes past what the member has delivered.

**Test.** `test_a_gap_that_is_no_longer_than_what_waits_for_ever_is_skipped_by_all` in `tests/controller/test_endorsements.py` at b61f0fd.
