# A sealed epoch still decided by its own rules

Status: fixed

Rank 1. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** One vote in the old `crash:1` epoch, two seconds after the seal, forged a broadcast. A false report kept a removed liar connected
for five minutes.

**Cause.** Members went on voting in a sealed epoch, and kept a removed member for its votes.

**Fix.** An epoch ends at its seal, and a removed member is cut off then. What the epoch has left is handed over through the new one.

**Test.** `test_a_vote_in_a_sealed_epoch_counts_for_nothing` in `tests/controller/test_sealed_epochs.py` at b61f0fd,
`test_a_removed_member_is_cut_off_at_the_seal_whatever_a_liar_reports` in `tests/controller/test_sealed_epochs.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
