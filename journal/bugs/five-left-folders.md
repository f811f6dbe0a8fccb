# Folders that were left when all five addresses changed start a ledger of their own

Status: no fix is possible

Found by the testing of the fix for [changed lists](three-move-on-the-new-list.md).

**How it shows.** All five folders are copied to new addresses, or run under `up`, and the ledger goes on there. Three or more of the originals later start on the first list, without what was saved since.

**Why no fix exists.** Take two runs. In both, the five replicas stop, their folders are copied, and later they start again.

1. The copies are a backup, and never run. The originals must start.
2. The copies run while the originals are off, and stop again. The originals must not start.

The originals have the same bytes and get the same messages in both. The copies could refuse to start instead, but they see the same whether the originals were deleted or are off, and a renumbered ledger must start.
Asking for the operator's word would stop what 0.6.0 allows, and would leave the same rival if the word were wrong. No list leads to both ledgers, so only a process with the first list meets the rival.

**Test.** `test_the_original_cannot_know_that_its_copy_has_run_and_so_starts` in `tests/ledger/membership/test_forks.py`.
