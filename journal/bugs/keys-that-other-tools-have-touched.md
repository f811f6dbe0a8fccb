# A signing key without its passphrase cannot be used, and an export to a stick fails

Status: fixed

Rank 3. Found by the testing of signing keys and exports at ad3b774f, the second by reading the code.

**How it showed.** After `ssh-keygen -p` had removed a key's passphrase, every command asked for one. And `fleet export` stopped after its first file where it may not set a mode.

**Cause.** Every file in OpenSSH's format was taken for locked. The export set each copy's mode.

**Fix.** The key's cipher decides. The export goes on where a mode is refused, and a key's file is still made private.

**Test.** The last of tests/fleet/rollout/test_passphrases.py, and the last of test_locked_keys.py beside it, which injects the error.
