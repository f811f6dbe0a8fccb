# A start deletes the operator's files whose names begin with `seal`

Status: fixed

Rank 1, and in no release. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** A member named `sealer` has its key and its program's settings in its data folder. Its first start deletes `sealer.keys` and `sealer-settings.json` without a word, and its second exits with 2.

**Promise.** Data that cannot be replaced is never lost. The manual does not say that the folder may hold nothing else.

**Cause.** `seal.fingerprint` takes all of `seal*` for seals. It renames one, and unlinks several.

**Fix.** Only `seal-` with 16 hexadecimal digits is a seal.

**Test.** `test_a_start_leaves_the_users_files_alone` in `tests/controller/runtime/test_restore_in_place.py`.

**Script.** `journal/bugs/scripts/nodes/start_deletes_files_named_seal.py` at 3b2959cd.
