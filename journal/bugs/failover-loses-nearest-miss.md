# A failover after `none-found` lost the protocol that the search had found over the budget

Status: fixed

Rank 3. Found by seeds 66, 75 and 84 of tests/coordinator/faults/test_same_outcomes.py, which had run only the first twelve.

**How it showed.** A later `--time 0` request with a looser budget was `found` in a calm run, and `none-found` after a failover.

**Cause.** A request allowed the proof of a find over its budget one second. After that nobody waited for it, so a new coordinator did not take it up. On a network such a plan was awaited.

**Fix.** A request with no winner waits for the finds that its search has checked. If they are lost, it searches for them again for a limited time.

**Test.** Those three seeds.

**Cost.** `none-found` may come a few seconds later.
