# A rollout's log could be edited, and its passphrase guessed

Status: fixed, but for the two parts at the end

Rank 2, in 0.6.0. Found by a reading of the limits.

**How it showed, and its cause.** Nothing protected a run in the log, and the next dossier signed it as it stood. A guess at a passphrase took 2,048 rounds of PBKDF2.

**Fix.** The signing key signs each run. `fleet log` names one that was edited, and the dossier has a gap for it. A key is locked in OpenSSH's format, with 64 rounds of bcrypt, which 0.6.0 cannot read. The controllers' keys stay as they are, since their folders are copied out unchanged and the rollout can do without them.

**Test.** `test_an_edited_run_is_named_by_the_log_and_is_a_gap` in `tests/fleet/test_statements.py`, and `test_a_guess_at_a_passphrase_takes_many_rounds_of_bcrypt`.

**Still open.** Each has an expected failure in `tests/fleet/test_evidence.py`, and neither fix was tried in code.

- A log that has lost every signature passes for one of 0.6.0. A mark beside the key would help only where the key is kept outside the rollout. One in each certificate would always, but controllers must then read a new format.
- The passphrase does not cover the controllers' keys. Locking them needs a step that unlocks each folder as it is copied out.
