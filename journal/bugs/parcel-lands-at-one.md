# A liar's parcel lands at one member only

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes.

**How it showed.** `journal/bugs/scripts/core2/parcel_lands_at_one.py` at b61f0fd7. A liar lets one member take a value that waits for a stream which never exists. After the seal it
carries a second such value for the slot. That member delivers both, and the others neither.

**Cause.** `Handover._may_land` let a parcel pass over its `after` if this member had another value in the slot. The others had none, so they waited.

**Fix.** Only the parcel's own proof of a dispute, a second signed value, lets it pass. That is the same at every member.

**Test.** `test_a_second_value_for_a_slot_that_one_member_has_taken_lands_at_all_or_none` in `tests/controller/test_parcels.py` at b61f0fd.
