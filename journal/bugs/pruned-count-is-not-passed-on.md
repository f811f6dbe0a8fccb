# What was pruned before an upgrade goes unreported once the converted folders are gone

Status: fixed

Rank 1. Found by the testing of the fixes for upgrades, on real processes (`journal/bugs/scripts/wills/pruned_count_is_not_passed_on.py` at 3b2959cd).

**How it showed.** Three members prune on 0.5.0, and are upgraded. Each in turn loses its folder, and all are `up` in between. The last gets 665 of 900 broadcasts, with no `missed` and no alarm.

**Promise.** What is older than the history is reported as `missed`.

**Cause.** Only a conversion writes `gone_total`. A member that has learned the count from a peer does not pass it on.

**Fix.** A member saves its peers' counts, and adds what it lacks to its own.

**Test.** `test_the_count_outlasts_all_converted_folders`.
