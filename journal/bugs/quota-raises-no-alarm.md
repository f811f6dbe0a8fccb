# No alarm names a peer that exceeds its quota

Status: fixed

Rank 3. Found by a reading of the tests, on release 0.6.0.

**How it showed.** A liar could flood a lane with votes, and the operator was not told.

**Cause.** Votes past the quota were dropped silently, because a member that lags drops those of correct peers too.

**Fix.** One alarm names the peer and the lane, if the peer has also voted for several batches in that slot. It calls nobody a liar, since a correct peer may pass on a liar's batches.

**Test.** `test_one_alarm_names_a_peer_that_votes_beyond_its_quota` in `tests/controller/simulation/test_traffic.py`.
