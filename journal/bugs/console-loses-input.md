# The console lost or changed what was typed

Status: fixed

Rank 3. Found by the testing of the console, in Chromium on a default cluster.

| How it showed | Cause | Fix |
|---|---|---|
| A filter, another page or Back emptied a form | Each page was drawn anew | The tab keeps each page's draft until the engineer signs out |
| A late reply left the page that was being typed in | The reply always navigated | It does so only from its own form, and otherwise leaves a link |
| "Edit and ask again" dropped the seed, rounded the seconds and swapped the models | The form had no seed, printed six digits, and compared models as a set | All three are kept as they were |
| "Older requests" dropped a filter with `~` | The address was matched against a list of characters | Any query is passed on |

**Test.** [test_console_truth.py](../../tests/web/test_console_truth.py), in Chromium.
