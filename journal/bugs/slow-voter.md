# With one slow disk among the voters, no leader was ever elected

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** One voter's syncs took 1.5 s. The view climbed for as long as that lasted, and nothing was served.

**Cause.** A vote takes two syncs, and the candidate dropped its campaign after 2.4 s.

**Fix.** A campaign goes on until a later view is heard of, and its candidate starts no other while a voter has yet to answer. That alone left 19 of
300 simulated runs stuck, against 109 of 200 before. In those, a candidate had entered a rival's view on hearsay and could then not vote in it. It now
only gives up. None of 600 runs is stuck, with syncs of up to 12 s. `chaos` has the fault as `slow-voters`.

**Tests.**

- `test_a_leader_is_elected_and_serves_however_slow_the_syncs_stay` in [test_simulation.py](../../tests/ledger/replication/test_simulation.py)

**Costs and choices.** No timer changed. Doubling the timeouts was rejected, since it would slow the next failover too.
