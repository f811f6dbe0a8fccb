# The upgrade gives a member what it had delivered and pruned

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** A level member's program got an old command again, as `replayed`, since the folder of an absent member still had it.

**Cause.** Every record that the log did not hold at that moment was added.

**Fix.** A record is not added if it is older than all that a pruned log keeps of its lane, unless the member has skipped broadcasts of that origin or they came out of order. See [the archive's seal](../controller/archive-seal.md).

**Test.** `test_a_member_gets_what_it_may_lack_and_not_what_it_has_pruned` in tests/controller/migration/test_slips.py.
