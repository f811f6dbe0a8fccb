# A liar's trickle of parcels shows every correct member as `behind`

Status: fixed

Rank 3. Found by the testing of the fixes to controllers, on real processes.

**How it showed.** `journal/bugs/scripts/core2/parcels_blame_correct.py` at b61f0fd7. While a liar carries 50 parcels a second, the correct members show each other as `behind`.

**Cause.** Each parcel that lands undoes every member's word that it has handed over, sooner than it can be said again.

**Fix.** While parcels land, the ten seconds do not run for a member that has handed over once and only answers. They do for one that brings parcels.

**Test.** `test_a_trickle_of_parcels_shows_only_its_carrier_as_behind` in `tests/controller/test_parcels.py` at b61f0fd.
