# A member that is stuck shows itself `up`

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** A member lacked 12,000 broadcasts that both live peers reported. It showed itself `up`, with no warning.

**Cause.** It compared itself only with what was stable, and with f members down nothing is stable until it has the value itself.

**Fix.** It is also `behind` when it lacks what more peers offer than there can be liars, or what a correct peer has pruned. After ten
seconds without progress it warns and raises an alarm.

**Tried.** Counting every witnessed value let a liar keep a member `behind`, with a leftover of an ended epoch that only one correct peer
had. There, every connected peer must offer the value.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd:
`test_a_member_that_cannot_fetch_says_so_although_nothing_is_stable_without_it`.
