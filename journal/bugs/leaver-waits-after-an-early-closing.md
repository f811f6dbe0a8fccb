# On a network, a removed member never stops if epochs were closed while a member was away

Status: fixed

Rank 3. Found in the testing of removals on networks.

**How it showed.** Earlier epochs are closed while one member is dead. A member that is removed later hands over to its neighbour, and runs on for good.

**Cause.** The neighbour counted only members that are sure to have all of the closed epochs, and nobody is sure of that without having met every member.

**Fix.** It also counts those that have all that the removed member's will lists.

**Test.** `test_a_removed_member_stops_though_only_one_of_its_neighbours_runs` in `tests/controller/runtime/test_leaving.py`.
