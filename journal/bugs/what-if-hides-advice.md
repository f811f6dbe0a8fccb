# A what-if with controllers hides the advice, or is suggested in its place

Status: fixed

Rank 1. Found by a second new user's test of studies.

**How it showed.** The advice was two more controllers at one site. With `--what-if "add a controller at each site"` it was gone, and a what-if with four there was `suggested` instead.

**Cause.** Variants were compared as sets of changes, in which adding a controller twice equals adding it once.

**Fix.** They are compared with their counts.

**Test.** `test_a_what_if_with_another_number_of_controllers_does_not_stand_for_the_advice` in [test_study.py](../../tests/study/test_study.py).
