# A resized text with a slow proof was dropped, and then barred the search

Status: fixed

Rank 1. Found by the testing of jobs, on release 0.4.0.

**How it showed.** `crash:6` at 28 nodes ended `none-found` with a budget of 1,000, where 189 messages suffice.

**Cause.** A resized text got 5 CPU-seconds, and was then listed as failed. The search found the same text, was not told, and offered nothing dearer.

**Fix.** A resized text has no limit on time. One that needs shards is not listed as failed, and goes on as a find does if a request waits. A worker withdraws
at once a find that is already listed.

**Tests.**

- `test_a_resized_text_that_needs_shards_is_still_proved_if_a_request_has_nothing_else` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_resized_text_that_was_too_large_bars_no_later_find_of_it` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_find_that_was_rejected_before_it_was_made_bars_no_other` in [test_setbacks.py](../../tests/worker/test_setbacks.py)

**Costs and choices.** A request waits for such a proof, up to 4 million states. Idle workers do not take one to shards, and it then counts as tried.
