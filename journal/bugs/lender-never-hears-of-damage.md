# A borrower that refused a damaged copy told nobody

**Found by** an independent test of the ledger with a state of 1.4 GB. The filters were a lead from reading the code.

**How it showed.** The lender went on serving, and counted as a sound disk.

**Cause.** Each loan began a scrub, but one that was under way went on from where it was, perhaps past the damage, and a scrub of a large state takes hours. The scrub after a start also read the open table, which skips the filters.

**Fix.** A refill or backup tells the lender near which key its copy failed. The lender reads those rows in a fresh copy of its own, so a borrower's bad disk sets no lender aside. The scrub after a start reads a copy, and a scrub of a copy never goes on from one in place. A leader with over 1,000 table files still scrubs in place, so there only the rereading of whole files covers the filters.

**Test.** `test_a_lender_hears_where_its_copy_failed_and_sets_its_own_disk_aside` and `test_a_scrub_of_a_copy_reads_the_filters_that_a_scrub_in_place_has_passed`.
