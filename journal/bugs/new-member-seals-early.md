# A new member made the first old one seal

Status: fixed

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** Following the manual to add a controller cut the group in two.

**Cause.** A member that had never run the old epoch reported the new one as its oldest open, which counted as a seal.

**Fix.** A member states what it knows to be sealed, and one that has joined knows nothing until it is told.

**Test.** `test_a_new_member_that_starts_first_seals_nothing` in `tests/controller/test_sealing.py` at b61f0fd,
`test_a_new_member_and_a_liar_cannot_end_the_overlap` in `tests/controller/test_sealing.py` at b61f0fd.
