# An epoch with more liars lost a confirmed broadcast, or split the set

Status: fixed

Rank 1. Found by the testing of liars, on release 0.4.0.

**How it showed.** A broadcast with two correct holders never reached a group that needed three witnesses. A paused member that a liar tipped after
the seal delivered alone.

**Cause.** The old epoch was dropped ten seconds after its seal, drained or not.

**Fix.** The seal waits until n - f members of the new epoch hold the history. Whatever is left, its holders carry through the new protocol.

**Test.** `test_a_confirmed_broadcast_with_two_holders_reaches_a_group_that_needs_three` in
`tests/controller/test_handover.py` at b61f0fd, `test_what_a_liar_makes_a_paused_member_deliver_after_the_seal_reaches_all` in
`tests/controller/test_handover.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
