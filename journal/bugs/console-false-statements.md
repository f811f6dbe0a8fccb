# The console said things that were not so

Status: fixed

Rank 2. Found by the testing of the console, in Chromium on a default cluster.

| How it showed | Cause | Fix |
|---|---|---|
| With a limit on steps, the quickest and dearest protocol was called the cheapest, on the command line too | The answer names the quickest when none is in time, and one sentence served both cases | It says which it is, and that it speaks of when the request closed |
| "Ask again to get the new one", for a protocol that was still over the budget | The page had a sentence of its own | The page and the command line share one, which names the budget to ask with |
| `from 9 of all` at n=4 was told as 5 | The parser keeps every count above n as n+1 | Such a count is told as more than the group has. The number itself is not kept |
| A request with no reply showed only an error, and a reload made a second | The id lived in the form | The tab keeps the id with the body until its fate is known, and says that it may be saved |
| Health showed nothing after a replica was killed, and no warning after several were | Only three restarts were told, and only the replicas counted them | The page lists every recent restart, and whoever inspects the replicas counts too |
| The atlas said "open" at a gap of 0. A point for two models led to one model's proof | A cell is open while any quicker protocol might be cheaper. A point had one key | It says that the cheapest is optimal, and links each model's proof |

Restarts that nobody watched have [their own file](restarts-not-counted.md).

**Test.** [test_console_truth.py](../../tests/web/test_console_truth.py), in Chromium, and `test_whoever_watches_counts_restarts_that_the_replicas_forget`.
The paused replicas, the restarts and the atlas were also tried on a real cluster.

**Cost.** Two new fields in the API: `keys` of an atlas point, and `restarts` of a replica.
