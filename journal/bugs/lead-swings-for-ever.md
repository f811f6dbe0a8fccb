# Two coordinators took the lead from each other every 10 s, and no longer job ended

Status: fixed

Rank 2. Found by the testing of the fixes to takeovers.

**How it showed.** In the script (`journal/bugs/scripts/foundry3/lead_swings_for_ever.py` at 3b2959cd), two sites have a coordinator and a worker each, and reach the ledger but not each other. The lead moved 19 times in 200 s. Both workers computed a check of 55 s, and threw the result away.

**Cause.** A standby that could not ask the active coordinator took it to have no workers. And a new coordinator did not know which leases had ended, so it gave jobs to workers whose results the ledger would refuse.

**Fix.** Each report to the ledger has the number of fit workers, and a standby needs more than that. A new coordinator reads the ended leases with the others, and fences their workers at once.

**Tests.**

- `test_a_leader_that_cannot_be_asked_is_judged_by_the_workers_that_it_reports` in [test_succession.py](../../tests/coordinator/faults/test_succession.py)
- `test_a_new_coordinator_fences_a_worker_whose_lease_the_last_one_ended` in [test_deposed.py](../../tests/coordinator/faults/test_deposed.py)
