# A liar that is shown as `up` keeps a way to use a stolen old key

Status: fixed; the use of such a key is [stolen-old-key](stolen-old-key.md)

Rank 2. Found by the testing of the fixes to controllers, on real processes.

**How it showed.** `journal/bugs/scripts/core2/parcel_in_reserve.py` at b61f0fd7. A liar gets a harmless parcel decided at one member, and says that it has handed over. All are `up`,
so the change counts as finished. Later it vouches for that parcel, which lands and lets it carry a forgery.

**Cause.** Health went by the member's word alone.

**Fix.** A member has not handed over while a parcel of its own is taken and has not landed. The member that holds it shows the liar as `behind`, so the
change never counts as finished, and the manual says to replace it. The script ends there.

**Test.** `test_a_member_that_keeps_a_parcel_in_reserve_has_not_handed_over` in `tests/controller/test_parcels.py` at b61f0fd.
