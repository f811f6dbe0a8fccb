# A removed liar's vote added to the next liar's

Status: fixed

Rank 1. Found by the testing of liars, on release 0.4.0.

**How it showed.** A liar left one vote and one blocked value, and was replaced. Much later one vote of another liar forged a broadcast at every
member.

**Cause.** The blocked value kept the sealed epoch running, with the removed member's votes in it.

**Fix.** An epoch ends at its seal, and its open votes are dropped.

**Test.** `test_a_removed_liars_votes_do_not_add_to_the_next_liars` in `tests/controller/test_sealed_epochs.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
