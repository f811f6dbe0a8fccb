# After an upgrade, an answer forbids a key that the advised request returns

Status: fixed

Rank 3. Found by the testing of the fixes for upgrades.

**How it showed.** An answer of 0.6.0 for `byzantine:1,uniform` on a network now lists its key as `retracted`, says "Do not use it", and advises asking for `byzantine:1`. That request returns the same key. No alarm lists the answer that changed.

**Cause.** `plan_requests.view` puts the plans of a refused request in `retracted`, though their keys still stand, and the conversion raises no alarm.

**Fix.** One rule in `views.py` answers every refused request. It retracts no key, and says that the earlier answer is not proved to be uniform. There is no alarm, since no saved verdict is in doubt: the upgrade steps say how to list these requests.

**Test.** `test_retracted_key_is_served` in `tests/fleet/test_after_fixes.py`.
