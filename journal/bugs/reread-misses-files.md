# A running replica did not miss the files that only a start reads

**Found by** an independent test of the ledger's storage, with `storage/reread_misses_files`.

**How it showed.** Three replicas in turn lost `meta`, lost a manifest, or had a bit of `CURRENT` flipped. `status` called all five current, and the next restart set three disks aside at once.

**Cause.** The rereading covered the files that existed, and read the log through descriptors that were already open.

**Fix.** `Volume.require_files` runs every second. It needs `meta`, `floor`, the state's folder and every log segment to exist, the first two to pass their checksums, and `CURRENT` to name a manifest that exists.

**Test.** `test_damage_to_any_file_that_the_next_start_needs_is_met_too` in `tests/ledger/storage/test_scrubber.py`. Six of its cases failed without the fix. An independent test of that fix found that it had left out the state's folder.
