# A member cannot start between the signing of a second archive and its arrival

Status: fixed

Rank 2. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** A peer had passed on the certificate. The member then exited with 2 at every start, and two such members stopped their group.

**Cause.** The file was checked against the latest certificate on the disk.

**Fix.** An archive that an earlier certificate names is passed over, and health warns of the one that is lacking.

**Test.** `test_a_member_starts_with_the_first_archive_after_it_has_learnt_of_a_second` in tests/controller/migration/test_slips.py.
