# A repeated request got another engineer's offers

Status: fixed

Rank 1. Found by the review of the code for requests and the check of clients' records, on release 0.6.0.

**How it showed.** Of two requests that were sent again together, the one with a wrong file was told `proven`.

**Cause.** A batch shared views by a hand-made list of fields, which lacked `offers` and `history`.

**Fix.** The key is the whole record, less the fields that are put back afterwards.

**Test.** `test_requests_that_are_repeated_in_one_batch_each_keep_their_own_offers` in `tests/catalog/test_requests.py`.
