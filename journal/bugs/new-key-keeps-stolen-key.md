<<<<<<< HEAD
# `--new-key` keeps the old key if `--key` names it again

Status: fixed

Rank 2. Found by the testing of the operator's upkeep.

**How it showed.** A copied key still got broadcasts confirmed after `--new-key` and `--close`.

**Cause.** `enrol` printed the key that its file had, and `--key` overrode `--new-key`.

**Fix.** `keys` refuses that, and `enrol` says when a key is not new.

**Tests.** `test_a_new_key_must_not_be_the_old_one_enrolled_again` in `tests/controller/certificates/test_keys_command.py`.
=======
# `--new-key` kept the key that it was to replace

Status: open

Rank 2. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** `enrol` was run again on a device, and its output was signed with `--new-key d --key d=KEY`. The command succeeded, and listed the key as kept. Even after `--close`, a copy of the old key got a broadcast confirmed.

**Cause.** `enrol` reuses a key file without saying so. `make_group` lets an enrolled key override `new_keys`, and does not compare it with the old one.
>>>>>>> main
