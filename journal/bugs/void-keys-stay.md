# The keys of a sealed epoch stay in the data folder

Status: open

Rank 3. Found by the testing of the core, from a lead.

**Promise.** The data folder's files "contain the keys of epochs that are not sealed" (docs/controller.md).

**How it shows.** `scripts/core/void_keys_stay.py`. Twelve seconds after the seal, and after a clean restart, all of a member's pair keys of
epoch 1 can be read from `history.db-redo`. Links have no forward secrecy, so those keys open any recorded traffic of that epoch.

**Cause.** `_saved` (controller/machine/epochs.py) blanks the keys in the new row, but `Redo` (controller/redo.py) leaves earlier records in
the file until later ones happen to overwrite them.
