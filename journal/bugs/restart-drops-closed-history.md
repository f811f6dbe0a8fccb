# A new member that restarts alone skips a removed member's history

Status: fixed

Rank 1. Found by the testing of changes and liars on real nodes.

**How it showed.** Seven seconds after a start with no peer in reach, it reported 44 of 50 settings as `missed`.

**Cause.** All places of a closed, removed key are old, so its history was treated as an old fork. The wait for witnesses of such a fork ended in a skip when its timer ran out.

**Fix.** Only a batch below the member's own last place counts as an old fork, and the timer's end means fetching.

**Tests.** In `tests/controller/simulation/test_skipping.py`: `test_a_new_member_that_restarts_alone_goes_on_fetching_a_closed_history`.
