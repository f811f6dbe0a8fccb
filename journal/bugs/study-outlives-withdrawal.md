# A study keeps a withdrawn build's proofs and its `optimal`

Status: fixed

Rank 3. Found by the independent record of the cluster's clients in 0.9.0, on real processes.

**How it showed.** After a withdrawal, a request showed the new build's proofs and no bounds. Its study's row still named the withdrawn build, and called the plans optimal.

**Cause.** A stored row was only filtered by the keys that its request still holds.

**Fix.** A row takes each plan's proof and `optimal` from its request's present answer.

**Test.** `test_a_row_shows_the_proofs_and_bounds_that_its_request_has_now` in tests/study/test_saved.py.
