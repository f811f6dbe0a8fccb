# Totals that start again fill every disk, and split the delivered sets

Status: fixed

Rank 1. Found by the testing of changes and liars on real nodes.

**How it showed.** Folders grew to 246 MiB under `--history 16`. In a second case, one member never delivered 20 commands that the others had.

**Cause.** A lane aged only if a header's total exceeded a share. A liar signed windows of exactly one share, each with totals from nothing, so nothing became old.

**Fix.** A window's totals are checked against real weights, so a full window ages the lane whatever came before it. A walk also ends at a place that the member has skipped.

**Tests.** In `tests/controller/simulation/test_skipping.py`: `test_totals_that_start_again_with_each_share_fill_no_disk`, `test_a_branch_on_a_batch_that_only_some_have_delivered_reaches_all`.
