# A false `none-found` of 0.4.0 spoiled every later request for its cell

Status: fixed

Rank 1. Found by the testing of jobs, on release 0.4.0.

**How it showed.** The same question got `none-found` again at once.

**Cause.** The cell's record said that its search was spent, and its resized texts tried.

**Fix.** A record of format 4 is read with its searches and resizings undone.

**Tests.**

- `test_a_search_that_format_4_gave_up_is_tried_again_once` in [test_runs.py](../../tests/catalog/test_runs.py)

**Costs and choices.** Each cell gets its default search once more after the upgrade. Ended answers stay as they are.
