# A sharded check kept every worker that it once borrowed

Status: fixed

Rank 2. Found by the testing of the core.

**How it showed.** In the script (`journal/bugs/scripts/core/shards_keep_workers.py` at 3b2959cd), another engineer's small sharded check never ended, and searches got none of the workers back.

**Cause.** A loan was renewed whole, and a second borrower got what was left. A worker also directed only one check at a time.

**Fix.** `Loans` deals all hosts again, equally by engineer. After 5 s of searching, checks keep half. A director lets go a member that has been out of its loan for 5 s.
Progress is reported for each job, so a worker can direct several. A check that fills a shard below full strength starts again with all the hosts that it can have.

**Tests.**

- `test_each_engineer_gets_a_share_of_the_hosts` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_long_search_takes_half_back_and_always_the_same_half` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_worker_that_stays_out_of_the_loan_is_let_go` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)
- `test_a_full_shard_is_the_answer_only_at_full_strength` in [test_proving.py](../../tests/worker/test_proving.py)

**Costs and choices.** A host that is taken back loses its states, which are made again. The same hosts stay each time, so repeated searches do not repeat the loss. A host that is cut
off from the coordinator for about 10 s is let go too. A check that really is too large may run up to four times.
