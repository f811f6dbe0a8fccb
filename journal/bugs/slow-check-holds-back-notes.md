# One slow check held back a search's notes

Status: fixed

Rank 3. Found by `test_a_search_has_lessons_for_every_head_and_a_failure_to_carry_them`, which failed once in a full run.

**Cause.** The pause after the check of a near miss was 33 times its CPU time, without a bound. Adding one second to one check gives the same failure. In that run it was probably the garbage collector, which is not proved.

**Fix.** A check counts as at most a quarter of a second.

**Cost.** Where every such check is slower than that, they can take over 3% of a search's time.

**Test.** `tests/search/networks/test_slow_examination.py`.
