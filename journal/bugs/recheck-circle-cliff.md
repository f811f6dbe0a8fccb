# Past 64 family circles, a quick re-check could run to its time limit

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** With the allowance at 16, a vote that needs 18 went from 0.3 s to over 150 s. The allowance had only been raised. No case is known that needs more than 64.

**Cause.** Once the allowance was spent, only the smallest circles were forbidden, of which there are exponentially many.

**Fix.** The allowance grows by one for every four calls of the solver. Starting from 16, that vote takes 0.4 s, and from 4 it takes 0.7 s. Any circle may be forbidden, so no verdict changes.

**Tests.**

- `test_a_vote_that_needs_more_family_circles_than_the_first_allowance_is_decided` in [test_circles.py](../../tests/recheck/test_circles.py)

**Costs and choices.** One more for every 16 calls took 1.8 s. No limit at all was as quick on five votes, but lets the costly constraints grow with every call.
