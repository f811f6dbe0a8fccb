# A liar's value that waits for ever keeps one member from skipping a gap with the rest

Status: fixed

Rank 1: a split, by one liar. The [simulator](../testing/controller-simulator.md)'s scheming liars showed every member `behind` for good, and a test of the neighbours showed the split.

**How it showed.** A liar has some members take a value that names a slot which will never be filled. After a change it claims a gap over that value, and
[all endorse it](gap-told-to-one.md). Those that lack the value skip, and deliver what follows. The others never do.

**Cause.** A member skipped only when it had delivered all that it had taken.

**Fix.** In a sealed epoch, it also skips overtaken values that have waited for three seconds while nothing of their flow is sure to come. That holds if any epoch since has had liars.
Asking it of the open one left every member `behind` after a change to a model without them (scheming seed 4950506).

**Tests.** `test_a_gap_is_skipped_also_where_its_first_value_is_taken_and_waits_for_ever` and the last in `tests/controller/test_endorsements.py` at b61f0fd, and
`testbed/controller/gaps.pml` at b61f0fd.
