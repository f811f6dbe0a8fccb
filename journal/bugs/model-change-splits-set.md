# A change to liars left one member alone with a delivery

Status: fixed

Rank 1. Found by the testing of controllers, on release 0.4.0.

**How it showed.** A crashed origin had reached one member, which was down during a change from `crash:3` to `byzantine:2`.

**Cause.** One witness was too few for the new model.

**Fix.** The member carries the value, with the origin's signature. No design without signatures can do this.

**Test.** `test_what_a_crashed_origin_told_one_member_survives_a_change_to_liars` in `tests/controller/test_handover.py` at b61f0fd.

**Cost.** Signatures and a new wire version: see [the design](../controller/controller-epochs.md).
