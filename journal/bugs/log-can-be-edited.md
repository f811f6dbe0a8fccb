# A rollout's log could be edited, and its passphrase guessed

Status: fixed, but for the controllers' keys

Rank 2, in 0.6.0. Found by a reading of the limits.

**How it showed, and its cause.** Nothing protected a run in the log, and the next dossier signed it as it stood. A guess at a passphrase took 2,048 rounds of PBKDF2.

**Fix.** The signing key signs each run. `fleet log` names one that was edited, and the dossier has a gap for it. A key is locked in OpenSSH's format, with 64 rounds of bcrypt, which 0.6.0 cannot read. The controllers' keys stay as they are, since their folders are copied out unchanged and the rollout can do without them.

**Test.** `test_an_edited_run_is_named_by_the_log_and_is_a_gap` in `tests/fleet/rollout/test_statements.py`, and `test_a_guess_at_a_passphrase_takes_many_rounds_of_bcrypt`.

**A log that had lost every signature** passed for one of 0.6.0, and its dossier was complete. The key's record now marks each epoch whose run was signed, and a run that has lost its signature is a gap.
The test is in `tests/fleet/rollout/test_evidence.py`. It costs one synced file for each epoch. Whoever can write beside the key can delete the marks, so keep the key outside the rollout.
A mark in the certificate could not be deleted, but controllers that still run 0.6.0 refuse a certificate with an unknown field.

**Still open.** The passphrase does not cover the controllers' keys. Locking them needs a new step that unlocks each folder as it is copied out. The same file has an expected failure.
