# An offered file reached the learner

Status: fixed

Rank 3. Found by the testing of disputes and learning, on release 0.6.0.

**How it showed.** It did so once it was proved again, or resized.

**Cause.** Those proofs were saved as the search's own.

**Fix.** The ledger keeps a repeated proof from changing where a key came from, and a resized or polished copy takes after its source.

**Test.** `test_an_offered_file_that_is_proved_again_teaches_nothing` in `tests/coordinator/faults/test_what_falls.py`.

**Cost.** One more query for each resizing or polish.
