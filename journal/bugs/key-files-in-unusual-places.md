# Keys could not be made on FAT, or opened with the same passphrase

Status: fixed

Rank 3. Found by the testing of unusual files.

**How it showed.** `link` failed without hard links. A decomposed accent or a byte order mark made a passphrase wrong, and a long one gave a traceback.

**Cause.** New files were published only by a link, and passphrases were used as given.

**Fix.** Without links, the name is claimed and then replaced. New keys are locked with the composed form; opening tries the other spellings too.

**Test.** `tests/system/test_durable.py`, `tests/fleet/rollout/test_passphrases.py`.

**Cost.** On such a disk, a crash can leave an empty file.
