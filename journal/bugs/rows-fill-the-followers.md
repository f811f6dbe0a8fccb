# A copy made from rows needs more room than status asks for, and fails for ever

Status: fixed

Rank 2, in code that is new since 0.6.0. Found by the testing of upgrades on full disks.

**Promise.** A replica without room for a copy waits, and `status` says how much it needs. Freeing that resumes everything.

**How it shows.** `journal/bugs/scripts/operator7/rows_fill_the_followers.py` at 3b2959cd. In an upgrade the leader has 1.5 MiB free, and status asks for 49 MiB at each follower. With 58 MiB, each fills its disk every 2.5 s
and shows as `disk fault`, and the ledger does not start. If the leader has room for a snapshot, 58 MiB is enough.

**Cause.** A loan of rows gives the size of the leader's compacted files, which use zstd (`Lender.lend`). The borrower writes new files with lz4, which here take twice that.

**Fix.** The borrower writes zstd too. The loan also counts the rows that the lender has not flushed, and a tenth more.

**Test.** `test_a_copy_from_rows_takes_no_more_room_than_its_loan_says` in `tests/ledger/storage/test_rows.py`.
