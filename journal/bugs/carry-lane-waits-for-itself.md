# A member never hands over, because its parcels wait for its earlier ones

Status: fixed

Rank 1, and in no release. Found by the [simulator](../testing/controller-simulator.md) (changing seed 300831).

**How it showed.** A member slept through changes, with parcels of its own that too few present members had. What only it had delivered reached nobody.

**Cause.** The fix of [restored-member-is-mute](restored-member-is-mute.md) holds a lane until its earlier streams are shared or sent again. That also held the
lane of parcels, which is the one that shares them.

**Fix.** `Stranded` leaves that lane alone.

**Test.** `test_a_member_whose_own_parcels_have_too_few_holders_carries_them_on` in `tests/controller/test_parcels.py` at b61f0fd.
