# Inside the coordinator, a single request waited behind batches

Status: fixed

Rank 3. Found with `benchmarks.scheduler.full_size`, once [the ledger had lanes](batches-hold-up-others.md).

**How it showed.** Beside 4,000 requests in batches, a single question's first task began 3 to 8 s after it was saved. Its origins were then often searched one after another.

**Causes.**

- The coordinator made no plan while it took in a page of changes, and under load one page followed another.
- Only 300 workers a second may change hands, and the batches used those moves up among themselves. So the question was cut into tasks when it had only one or two workers.
- No task was cut until the sharing of workers had settled. In a burst of 49,000 requests on 504 real workers it did not for half a minute, and single questions waited 23 to 38 s.
- Its reviews stood behind those of the batches, and its live run waited for a worker that had no batch's job.

**Fix.** The coordinator takes in a page's other news first, and plans while it takes in the batches' part. Tasks wait for the sharing for at most 0.15 s. A third of the moves are kept from batches. Single requests have their own queues for reviews, go first at tasks, and may have a worker that a batch has reserved. The first task now begins after about 0.4 s.

**Tests.** The six tests of single requests in [test_backlogs.py](../../tests/coordinator/sharing/test_backlogs.py).
