# A backup began again after its disk had filled, or on a share that shows another owner

**Found by** independent tests of the ledger's storage, and reading the code.

**How it showed.** All that had been fetched was deleted at `ENOSPC`. On such a share, each interruption would leave one more unfinished folder.

**Cause.** Any error of the disk discarded the draft, although each whole file had been synced. A draft was taken over only if it showed the user's own id.

**Fix.** A full disk drops only the file that was arriving. A draft is taken over if it shows the owner that a new folder there gets.

**Test.** `test_a_backup_whose_disk_fills_keeps_its_whole_files_for_the_next`.
