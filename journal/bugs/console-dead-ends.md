# The console showed raw errors and dead ends

Status: fixed

Rank 3. Found by the testing of the console, in Chromium on a default cluster.

| How it showed | Cause | Fix |
|---|---|---|
| A size of `09` blanked the page, and `1e21` gave the decoder's message | Both were sent as typed | The size is sent as a number, and the fields have the API's limits |
| With the only checker withdrawn, a request was queued with no reason, and a check's page was only an error | The page left out the delay, and took a refusal to wait for a failure | Both pages show the work and the reason |
| An alarm listed only some answers, and its links to checks led nowhere | An alarm holds the first page of a scan, and does not tell checks from requests | A page lists them all, and the link opens either kind |
| A revoked token signed out with no reason, and an old error stayed | The error was dropped once the page had gone | The sign-in form gives the reason, and old errors are cleared |
| `--time` in advice, "1 open requests, of 0", "[Errno 111]", and a key quoted with changes | Wording shared with the command line, and one count for requests and checks | Each is reworded |

**Test.** [test_console_truth.py](../../tests/web/test_console_truth.py), in Chromium. The withdrawal was also tried on a real cluster.

**Cost.** An open request's page waits up to 50 ms at the ledger on each refresh.
