# `--new-key` keeps the old key if `--key` names it again

Status: fixed

Rank 2. Found by the testing of the operator's upkeep.

**How it showed.** A copied key still got broadcasts confirmed after `--new-key` and `--close`.

**Cause.** `enrol` printed the key that its file had, and `--key` overrode `--new-key`.

**Fix.** `keys` refuses that, and `enrol` says when a key is not new.

**Tests.** `test_a_new_key_must_not_be_the_old_one_enrolled_again` in `tests/controller/certificates/test_keys_command.py`.
