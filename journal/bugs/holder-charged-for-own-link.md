# A member whose own link is slow skips what a peer is serving

Status: fixed

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md): steady seeds 61158 and 61633, and changing seed 100182, of 8a88368.

**How it showed.** A returning member reported as `missed` values that a connected, correct peer held.

**Cause.** A holder that may lie has ten seconds. They ran whenever the member heard its group: before it had recovered and asked anybody, and while its requests sat in
its own uplink. During a change, they also ran for a member of an epoch without liars, if any other open epoch had some.

**Fix.** The time starts when the member could ask, and runs only as n - f members answer pings that it has sent since, by at most a second for each round. A peer
that any judging epoch believes alone is waited for without end.
A first version counted pings that overlap as rounds of their own, and steady seed 61158 failed again once a greeting grew longer.

**Cost.** Where a round trip takes more than a second, a liar can hold a skip up for ten of them.

**Test.** `test_a_holder_is_not_charged_for_the_time_that_the_members_own_link_takes` in `tests/controller/test_catching_up.py` at b61f0fd.
