# One liar took 90% of a member's core

Status: fixed

Rank 2. Found by the testing of liars, on release 0.4.0.

**How it showed.** It flooded a member with requests for votes, in slots that had none for it.

**Cause.** A job was charged for each section that it yielded, and these yielded none.

**Fix.** A job is charged its own processor time.

**Test.** `test_a_request_that_yields_nothing_is_charged_for_its_time` in `tests/controller/test_blame.py` at b61f0fd.
