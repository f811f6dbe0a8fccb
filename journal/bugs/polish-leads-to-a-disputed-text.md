# After a dispute, a small group gets `none-found`

Status: fixed

Rank 1. Found by the full fault test, `test_every_promise_holds`, in one run.

**How it showed.** The only stored protocol for seven nodes under `crash:5` was disputed. The next request searched for 7 CPU-seconds and ended `none-found`, and so did 33 after it.

**Cause.** A search that has run for a moment polishes a find that a request awaits. Every right candidate of that size was polished into the disputed text, and then dropped. A search that heard of the dispute within a tenth of a second did not polish yet, which is why the test usually passed.

**Fix.** If polish gives a rejected text, the candidate is judged unpolished. All of 72 searches then found another protocol within 1.2 s. Before, none of the 12 that heard of it after 0.6 s found one in 5 s.

My first guess was that the walks hand over only what beats their own best. Starting them anew changed nothing.

**Test.** [test_rejection.py](../../tests/search/test_rejection.py).
