# A growing log was never read again, and an unreadable sector was never damage

**Found by** an independent test of the ledger, on real processes. The last two faults were leads from reading the code.

**How it showed.** With a coordinator running, a flipped bit in a log stayed unseen until the next start, which lost the disk.

**Cause.** The reading began again only if it reached the log's end and nothing was added for a second. It also skipped each file's first record, and read through the kernel's cache. And a sector of a table file that gave `EIO` only restarted the incarnation, in every pass.

**Fix.** A pass ends where the log ended when it began. It tests the first record, and drops the cache first. A piece of a table file is damage if it fails three times, a second apart, while another file can be read each time.

**Test.** `test_all_of_a_log_that_keeps_growing_is_read_again` and `test_an_unreadable_sector_is_damage_unless_all_are`. No test has rot below the kernel's cache.
