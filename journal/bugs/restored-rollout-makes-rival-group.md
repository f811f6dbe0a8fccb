# A restored rollout signed a rival group

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** A backup from before a group's first certificate gave it new keys, with which no controller could start.

**Cause.** Neither the key's record nor the controllers were consulted before a first certificate.

**Fix.** Both are. The log tells a folder that was deleted on purpose from one that a restore has lost.

**Tests.** `test_a_group_that_a_restore_has_lost_gets_no_rival_but_a_deleted_one_may_begin_anew`, `test_a_new_folder_makes_no_rival_of_a_running_group` in `tests/fleet/rollout/test_restored.py`.
