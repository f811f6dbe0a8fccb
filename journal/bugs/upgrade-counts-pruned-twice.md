# After an upgrade, `missed` counts broadcasts that the member has delivered

Status: fixed

Rank 2. Found by the testing of the fixes for upgrades, on real processes (`journal/bugs/scripts/wills/upgrade_counts_pruned_twice.py` at 3b2959cd).

**How it showed.** On 0.5.0, c stops after 500 of 900 broadcasts, and a and b prune the oldest. After the upgrade d joins. It gets all 900, a `missed` of 235, and an alarm that those are gone.
With 1,500 broadcasts, c and d each get 1,165 and a `missed` of 835, where 335 is right.

**Promise.** `missed` stands for broadcasts that the member did not get.

**Cause.** a and b fetch from c what they had pruned. That raises their totals and leaves `gone_total` as it was, and `Imported.advance` adds the two.

**Fix.** A broadcast that is fetched again no longer counts as gone.

**Test.** `test_what_a_member_had_pruned_and_has_fetched_again_counts_once`.
