# Many requests for one network stalled the coordinator

Status: fixed

Rank 2. Found by the check of clients' records, on release 0.6.0.

**How it showed.** With 1,900 requests it was silent for up to 7 s, and lost the lead. It is now silent for 0.3 s.

**Cause.** One step reviewed every request of a search.

**Fix.** A review looks at 128, shared among the engineers, and 16 of an engineer's are priced at a time.

**Test.** `test_a_review_looks_at_few_of_many_requests_and_all_are_answered` in `tests/coordinator/sharing/test_backlogs.py`.

**Cost.** The requests of such a flood may end some seconds later.
