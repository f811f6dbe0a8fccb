# `keys` goes on from an epoch that was discarded

Status: fixed

Rank 3. Found by the testing of the operator's upkeep.

**How it showed.** An epoch 3 was signed after a discarded epoch 2.

**Cause.** Each folder's copy of the operator's key has a record of its own.

**Fix.** A record lists the copies made from its key, and `--discard` gives them the new chain. It cannot find a folder that has been moved.

**Tests.** `test_no_epoch_follows_one_that_was_discarded` in `tests/controller/certificates/test_keys_command.py`.
