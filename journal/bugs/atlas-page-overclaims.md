# The atlas calls an unsearched size the fewest, and studies bury its networks

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** It gave 81 as "The fewest messages" for `crash:3` at n=12, where a search finds 44 in two seconds. A filter by label found nothing.

**Cause.** A size gets protocols from its neighbours without any search, and looked like the others. The filter read only fault models. Each variant of a study is a network.

**Fix.** A size with no search is marked. The filter reads labels too, and studies' networks are behind a link.

**Test.** tests/web/test_console_lists.py.
