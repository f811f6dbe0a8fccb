# `fleet export` puts a replaced key over its successor

Status: fixed

Rank 2. Found by reading the code of 0.10.0, and then shown by its test.

**How it showed.** An old epoch's `member.keys`, exported alone, replaced the device's key.

**Cause.** Only a `group.json` was compared with the destination.

**Fix.** A key is refused if the `group.json` beside the destination has retired it.

**Test.** `test_no_secret_is_stored_and_an_export_starts_a_controller` in tests/fleet/rollout/test_locked_keys.py.
