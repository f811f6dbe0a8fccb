# A worker kept the memory of the searches that it had dropped

Status: fixed

Rank 2. Found by the testing of processes, on release 0.4.0.

**How it showed.** It grew by about 1 MiB a request, to 582 MiB after 400.

**Cause.** A searcher is full of cycles, and the collector does not count its native arrays.

**Fix.** The worker collects when a search ends. It now stays at 121 to 124 MiB over those 400 requests.

**Tests.**

- `test_a_search_that_is_dropped_gives_up_its_memory` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
