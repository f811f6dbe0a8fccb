# Two removed members replaced a confirmed broadcast at one that was down

Status: fixed

Rank 1. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** They bore witness, under their old keys, to a made-up value in the slot of a real one.

**Cause.** Any two members of the old epoch were believed, and reports hold only counts.

**Fix.** A value needs its origin's signature for that very slot. This holds for a member that boots with its old files too.

**Test.** `test_two_removed_members_cannot_replace_a_broadcast_at_one_that_was_away` in
`tests/controller/test_sealed_epochs.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
