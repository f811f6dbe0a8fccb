# A seal can wait for longer than five minutes

Status: open

Rank 3. Found by a review of the fixes to epochs.

**How it shows.** Before a removal or more liars, a member waits for n - f members to hold what is pruned or unsigned. If too few of its holders are up,
the old keys serve until one is back, and health says so. Release 0.4.0 sealed five minutes after n - f members had moved. A history that
is still spreading holds the seal up too.

**Cause.** Such values cannot be carried, and after the seal too few members could vouch for them.

**What was tried.** Giving up after five minutes left the new members without that history, and without its origins' later broadcasts: see
[uncarried-history.md](uncarried-history.md). Voiding the old keys while keeping the old threshold would let the new model's liars forge in an unsigned epoch.

**Test.** `test_the_old_keys_are_void_in_five_minutes_though_a_holder_of_the_history_is_down` in [test_handover.py](../../tests/controller/test_handover.py).
