# A detour stayed with a follower that could not pass calls on

Status: fixed

Rank 2. Found by the testing of the operator's tools, with random cuts. No release had the detour.

**How it showed.** The coordinators lost their links to the leader and went through a follower. That one still heard the leader, but its own connections to it passed nothing.
Every call with `wait` got 503 for good. `journal/bugs/scripts/operator4/detour_through_mute_follower.py` at 3b2959cd shows it.

**Cause.** A client whose calls were silent asked the follower who leads, and was content with its answer, which said nothing of the way there.

**Fix.** The question goes the way of the calls, through the follower to the leader. After 2 s without an answer the next follower is tried.

**Test.** `test_a_detour_leaves_a_follower_that_hears_the_leader_and_cannot_reach_it` in [test_detour.py](../../tests/ledger/replication/test_detour.py).

**Cost.** On a detour, a client that only waits sends the leader eight such questions a second, as it does without one.
