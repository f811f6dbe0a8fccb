# After an upgrade, each replica took its own folder for a copy

**Found by** an independent test of the ledger, on real processes.

**How it showed.** At a replica's first restart after an upgrade, `status` called its folder a copy, and `attest` refused it.

**Cause.** Raising the format replaced the file `floor`, whose inode and time of birth are the folder's fingerprint.

**Fix.** It is replaced only if it is empty, as in formats 1 to 3, which had no fingerprint. A folder that 0.10.0 has already upgraded still looks like a copy until its replica has restarted and recovered once.

**Test.** `test_a_folder_that_is_upgraded_is_no_copy_at_its_next_start`.
