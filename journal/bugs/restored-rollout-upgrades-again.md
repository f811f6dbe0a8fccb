# A restored rollout upgrades a group again, and the copy-out destroys a key

Status: fixed

Rank 2. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** The folder was restored from before `--upgrade`. It signed epoch 2 again while the controllers ran epoch 3, and the copy-out overwrote the only copy of d's new key.

**Cause.** A group that was to be upgraded was taken to have stopped, and was not asked.

**Fix.** It is asked. Silence passes, while a later certificate blocks it, and so does an unknown group at the addresses of one from before 0.6.0.

**Test.** `test_a_restored_folder_does_not_upgrade_a_group_a_second_time` in tests/fleet/rollout/test_guards.py.
