# Advice tries thousands of sets of controllers against a limit that the links cannot meet

Status: fixed

Rank 3. Found by timing the advice for small groups with tight limits.

**How it showed.** For a ring of five sites with links of 5 ms and a limit of 8 ms, the choice of controllers took 14 CPU-seconds and then gave up.

**Cause.** A set that is ruled out is grown until it passes, and all that lies within it is then skipped. With room for only 16 controllers, there are hundreds of largest sets.

**Fix.** If a purchase is ruled out even without faults, only other links can help, so all sets of controllers are skipped at once. Each candidate that no theorem rules out still costs its search.

**Test.** `test_no_controllers_are_tried_where_the_links_alone_take_too_long` in tests/study/test_purchases.py.
