# A liar that reports nothing makes a restarted origin send its unsigned history again

Status: fixed

Rank 2. Found by the testing of the fix of [restored-member-is-mute](restored-member-is-mute.md), on real processes. No release had it.

**How it showed.** `journal/bugs/scripts/core3/liar_makes_origin_repeat_history.py` at b61f0fd7. Long after an upgrade and a change to liars, the origin restarts while one peer is eight seconds late. It sends
30,000 old lines again, and its new line takes a minute.

**Cause.** `Stranded` knew only in memory that enough peers had reported those lines. After a start, a quorum with a silent liar in it had too few holders.

**Fix.** It saves that in a note. A disk that is put back to before then lacks the note, and only such a disk needs the repeat. The new line takes 0.1 seconds.

**Test.** `test_a_liar_that_reports_nothing_makes_a_restarted_origin_repeat_nothing` in `tests/controller/test_stranded.py` at b61f0fd.
