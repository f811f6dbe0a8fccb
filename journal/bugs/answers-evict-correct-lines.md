# Answers to a liar's parcels push correct origins' lines out of the history

Status: fixed

Rank 1. Found by the testing of the fixes to controllers, on real processes.

**How it showed.** `journal/bugs/scripts/core2/answers_evict_correct_lines.py` at b61f0fd7. A liar fills the history, and after a change disputes each of its own slots with a small
parcel. A member that was down then misses 45 of the 50 lines of correct origins.

**Cause.** Every correct member answers by carrying the liar's first value. Its parcels counted in its own share, whose oldest values were its lines.

**Fix.** Parcels have accounts of their own, which take nothing from any origin's share. Charging them to the value's origin would let a liar fill a correct
origin's share with copies of its real lines.

**Cost.** So that a member that lags still finds them, parcels are sure of an eighth of `history_bytes` beyond that limit. The answers still cost uplink: each
member broadcasts each disputed value once, at the pace of any origin.

**Test.** `test_the_answers_to_it_take_nothing_of_a_correct_origins_history` in `tests/controller/test_parcels.py` at b61f0fd.
