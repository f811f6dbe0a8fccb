# After an upgrade, an answer forbids a key that the advised request returns

Status: open

Rank 3. Found by the testing of the fixes for upgrades.

**How it showed.** An answer of 0.6.0 for `byzantine:1,uniform` on a network now lists its key as `retracted`, says "Do not use it", and advises asking for `byzantine:1`. That request returns the same key. No alarm lists the answer that changed.

**Cause.** `plan_requests.view` puts the plans of a refused request in `retracted`, though their keys still stand, and the conversion raises no alarm.

**Test.** `test_retracted_key_is_served` in `tests/fleet/test_after_fixes.py`.
