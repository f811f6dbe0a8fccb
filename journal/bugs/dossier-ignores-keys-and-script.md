# A dossier is complete though a controller's folder lacks `start` or has another's key

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** The dossier said `complete` for both.

**Cause.** Only the group file and the bundle were compared.

**Fix.** A missing script and a key that is not the certificate's are gaps.

**Test.** `test_a_dossier_is_incomplete_if_a_controller_could_not_start_from_its_folder` in tests/fleet/rollout/test_guards.py.
