# Members with different bundles stay apart

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** In an epoch that named no bundle, the halves of a pair showed each other as `refused`, even after a restart with the right one.

**Cause.** Each half was a quorum, and a quorum's choice held for the epoch.

**Fix.** Where quorums need not meet and nobody is Byzantine, a member changes to its operator's bundle once a peer runs that one, and opens a new stream. A wrong file alone changes nothing.

**Test.** `test_the_right_bundle_ends_a_split_in_an_epoch_that_names_none` in tests/controller/runtime/test_uneven_changes.py.
