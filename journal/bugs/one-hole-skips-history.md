# One hole makes a member skip all the history after it

Status: fixed

Rank 1. Found by the testing of changes and liars on real nodes.

**How it showed.** After its first source crashed or lied, a member never asked for 93 files that two peers held.

**Cause.** The first stretch with a hole ended the whole fill, on the guess that the holders prune faster than they serve.

**Fix.** It goes on to the next stretch. Being outpaced still ends a fill, and is now measured in the bytes that the member has stored, and not by signed totals.

**Tests.** In `tests/controller/simulation/test_skipping.py`: `test_a_hole_in_the_history_costs_nothing_after_it`.
