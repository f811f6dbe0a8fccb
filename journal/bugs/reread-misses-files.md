# A deleted table file, or a rotten log or meta file, went unnoticed

Status: fixed

Rank 2. Found by trying a lead from the testing of the ledger under restores and moves on real processes.

**How it showed.** The replica went on as current, though its next start would set its disk aside.

**Cause.** Only the table files and manifests that existed were read again.

**Fix.** Each second a replica also reads its meta file and 128 KiB more of its log, and looks for every file of its table.

**What remains.** These two reads go through the kernel's cache, so they do not see rot beneath a page that is still cached.

**Tests.** `test_a_lost_table_file_and_a_rotten_meta_or_log_are_met_too` in `tests/ledger/storage/test_scrubber.py`.
