# Exporting an old epoch's folders keeps a controller from ever restarting

Status: fixed

Rank 3. Found by the independent test of the operator's tools of 0.9.0, on real processes.

**How it showed.** After a key was replaced, `fleet export` copied epoch 1 over the devices' files. Status stayed `ok`, and at its next restart that controller exited, since its data folder belonged to another key.

**Cause.** The export did not look at what it replaced, and the manual said that old folders do no harm.

**Fix.** It refuses to replace a later epoch of the same group. A copy by other means cannot be stopped, so the manual now says what it costs.

**Test.** `test_no_secret_is_stored_and_an_export_starts_a_controller` in tests/fleet/rollout/test_locked_keys.py.
