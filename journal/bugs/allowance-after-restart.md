# A restarted proof held a request for longer than its allowance

Status: fixed

Rank 3. Found by the testing of the fixes to jobs.

**How it showed.** With two workers, `--time 1` took 28 s after 18 s of a proof in the background.

**Cause.** A request restarts such a proof at the normal priority. The allowance was measured on the furthest try, so it began only once the new try had passed the old one.

**Fix.** Each try is measured by itself, from where it stood when the request's search ended. Adding the tries up would let a lost worker make an answer dearer.

**Tests.**

- `test_the_allowance_of_a_restarted_proof_does_not_begin_where_its_old_try_ended` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)
- `test_a_try_that_is_lost_uses_up_none_of_the_next_ones_allowance` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)
