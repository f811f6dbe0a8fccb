# A sharded check hangs if its director is cut off from the other workers

Status: fixed

Rank 2, and new since 0.6.0. Found by the testing of sharded checks under lasting cuts.

**Promise.** When most workers are silent, the director fences them after 20 s. If none answers it for 60 s, another worker becomes the director.

**How it shows.** `journal/bugs/scripts/operator7/cut_off_director_hangs.py` at 3b2959cd. The director loses its links to the three other workers, and all reach the coordinator. A check of 6 s is at rate 0 after 130 s,
and `status` has no warning. Release 0.6.0 ends it after 34 s.

**Cause.** By the code, it is the fix of [two broken links](two-broken-links-fence-for-ever.md). After 15 s the director fences its own shard, which has the most broken links, and `_broken_links` then keeps that worker out.
`_silent` fences nobody when all members are silent. The refused worker's offers keep renewing `_heard_at`, so the director never counts as deserted (shard/director.py).

**Fix.** A link counts as broken only if both its ends answer the director, and keeps a worker out only while the other end still does. Without the second rule the check also hung if that end died.

**Tests.** `test_a_director_that_reaches_only_its_own_shard_ends_the_check_with_that` and the one after it in `tests/shard/test_keeping_on.py`.
