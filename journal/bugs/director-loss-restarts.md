# Losing its director threw away a sharded check's progress

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** A check had 13.7 million states when its director was killed, and 1.0 million when the next reported, 97 s later. It now goes on after 2 s with the survivors' states.

**Cause.** There were four. The next director chose the orders again, which took longer than the shards wait. A check that had moved to shards by itself first ran on
one worker again. Hosts were lent to a worker, so the next director could get others. Any other check could evict a shard 2 s after its last poll.

**Fix.** A director asks the hosts for a job with the same subject while it prepares, and takes that job's orders. A check on one worker asks the coordinator each
second whether it has shards already. Loans belong to the check. A shard with states resists eviction for 10 s. A job's name includes the check's id, so two checks
of one text never direct each other's shards. `chaos` again goes on striking workers while a sharded check that it has hit runs.

**Tests.**

- `test_a_second_director_finishes_what_a_lost_one_began` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)
- `test_a_check_that_is_on_shards_already_is_not_tried_on_one_worker_to_its_end` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_the_next_director_and_the_next_coordinator_find_the_same_hosts` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_another_check_does_not_take_the_shards_between_two_directors` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)

**Costs and choices.** After a sharded check is cancelled, the next waits up to 10 s for its hosts. Workers' polls and requests for hosts have new fields.
