# A request that was refused with 429 was saved afterwards

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** The first coordinator was paused and the second refused. Once there was room, the first resumed and saved the request.

**Cause.** The client took one attempt's 429 as final while another was under way.

**Fix.** It hears all attempts that are under way. If any got no answer, or a 503, it raises `Unavailable` with the id.

**Test.** `tests/web/test_client_faults.py::test_a_refusal_is_final_only_if_no_other_attempt_may_be_saved`.

**Cost.** With a frozen coordinator, that one refusal takes 3 s.
