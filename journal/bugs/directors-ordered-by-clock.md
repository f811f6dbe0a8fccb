# A deposed director with a fast clock kept its check

Status: fixed

Rank 3. Found as a lead of the testing of the ledger and sharded checks.

**How it showed.** The later of two directors had the lower identity if its clock was behind, and so gave way.

**Cause.** A director's identity was its wall clock.

**Fix.** It is the number under which the coordinator handed out the job, which rises across takeovers.

**Test.** `test_a_later_appointment_outranks_an_earlier_one_whatever_their_clocks_say` in `tests/worker/test_shard_processes.py`.
