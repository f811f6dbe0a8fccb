# A saved plan lost its origin and ranks

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** A plan from e1 at 111 checked as one from n1 at 186, or was refused for missing links. Several origins shared a file name.

**Cause.** The file held only the rules, and only offers read a comment with ranks.

**Fix.** `language/stated_ranks.py` writes and reads that comment for the console, the commands, the API and offers. Ranks that are given replace it, with a note.

**Cost.** A file with such a comment and no `--ranks` is no longer checked in the network file's order.

**Tests.** `test_each_saved_plan_means_the_same_to_every_reader` in `tests/web/test_console_plans.py`.
