# A fleet calls a group `none-found` whose search was cancelled

Status: fixed

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** During `fleet --time 12`, an operator ran `rbfoundry cancel` on its request, one second into the long search. The group was `none-found`, and its reason did not mention the cancel.

**Promise.** [A group](../../docs/fleet.md) "for which nothing fits is `none-found` if its search had most of a core for that time, and `unfinished` otherwise".

**Cause.** `_was_starved` in `fleet/solve.py` compares the CPU time with the time that the request lasted, and does not look at its state. `Result.outcome` knows only of the fleet's own cancels.

**Script.** `journal/bugs/scripts/searches/interrupted_fleet_finds_none.py cancel` at 3b2959cd.

**Fix.** Such a group is `unfinished`, and its reason names the cancel.

**Test.** In tests/fleet/answers/test_on_time.py.
