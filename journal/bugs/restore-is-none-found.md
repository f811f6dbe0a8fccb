# After a restore, a request on a network did not wait for new proofs

Status: fixed

Rank 1. Found by the check of clients' records and the testing of disputes and learning, on release 0.6.0.

**How it showed.** `--time 0` was `none-found`, though its plans were back seconds later.

**Cause.** Pricing saw only the texts whose proofs stood.

**Fix.** It also sees those that await a new proof, and the request has its choice proved. If that gets no proof, the next is tried.

**Test.** `test_after_a_restore_a_request_has_what_the_atlas_held_proved_again` in `tests/coordinator/faults/test_kept_answers.py`.
