# A sound device's group file does not have the dossier's hash

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** After any change, `sha256sum group.json` on every device differed from the page.

**Cause.** Members write the closing into that file.

**Fix.** The page gives the digest that `health` shows, which covers the certificate and the bundle that a controller runs. Moving the closing to another file would have broken `keys --closing`.

**Test.** `test_the_dossier_has_the_digest_that_a_controller_gives_after_a_change` in tests/fleet/rollout/test_guards.py.
