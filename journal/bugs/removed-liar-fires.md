# A removed liar's command ran at a moment that it chose

Status: fixed

Rank 1. Found by the testing of liars, on release 0.4.0.

**How it showed.** Its value waited for a later broadcast of a correct origin, and was a fresh `delivery` long after its removal.

**Cause.** Any `after` was obeyed.

**Fix.** Only streams of the value's own origin and lane count, up to its own epoch. Others are ignored and not refused, so that stored values still
deliver. A removed member's value that comes more than a minute after the seal is `replayed`.

**Test.** `test_a_liar_cannot_leave_a_value_for_another_origin_to_set_off` in `tests/controller/test_sealed_epochs.py` at b61f0fd.
