# `none-found` or a dearer answer, although resizing gave a fit

Status: fixed

Rank 1. Found by the testing of requests, on release 0.4.0.

**How it showed.** A protocol for 32 nodes shrinks to 109 messages for 18, yet that budget got `none-found`. With no worker, `--time 0` gave up resizing after 2
s.

**Cause.** Grown texts, and those beaten at their own size, were never resized. A smaller ring was taken to need as many steps.

**Fix.** Every undisputed text counts, but a grown one is not grown again. That includes the cell's own texts that await a new proof. `--time 0` waits for a
worker if something is to be resized.

**Tests.**

- `test_a_grown_text_is_shrunk_if_that_is_cheaper_than_growing_its_source` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_text_that_is_beaten_at_its_own_size_is_resized_too` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_request_for_the_ledger_alone_waits_for_a_worker_to_resize_and_says_so` in [test_closing.py](../../tests/coordinator/sizes/test_closing.py)

**Costs and choices.** There is more to resize. Growing and shrinking again can improve a cell by itself: it took a committee of five at 7 nodes from 30
messages to 28.
