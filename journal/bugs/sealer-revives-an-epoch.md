# A correct member's answer helps removed members to revive their epoch

Status: fixed

Rank 2. Found by a test in `tests/controller/test_sealed_epochs.py` at b61f0fd, which passed only by the order in which its links came up: it failed in 5 of 20 other orders.

**How it showed.** A sleeper starts with the newest files. It reaches two removed members and one correct one. It takes a new broadcast of the removed ones, and later hands that over to all.

**Cause.** The correct member's answer counted toward the old epoch's quorum, though it said that this epoch was sealed. Its word alone was too little for the seal.

**Fix.** A peer that says so does not count toward that epoch. The sleeper waits for n - f members of the new one.

**Test.** `test_nor_if_the_first_correct_member_that_it_reaches_is_alone_for_a_while`, in the same file.
