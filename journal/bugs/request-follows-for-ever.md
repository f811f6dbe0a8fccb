# A request with `--max-steps` never ended on a busy cluster

Status: fixed

Rank 1. Found by the testing of requests, on release 0.4.0.

**How it showed.** It stayed queued for as long as another engineer kept asking.

**Cause.** It followed a smaller size because texts could be carried from there, but none was carried, since none was within its limit on steps.

**Fix.** One list serves both decisions: the texts that some waiting request admits.

**Tests.**

- `test_a_request_follows_no_size_whose_texts_it_does_not_admit` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
