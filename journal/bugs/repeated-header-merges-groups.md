# Two lists of one group name are joined across a repeated header

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**How it showed.** A file has seven controllers of Ring 1, an empty row, the same header again, and seven other controllers of Ring 1. The group is clear with 14. A subtotal or a heading there raises a question. Two tables of equal group rows are joined too. The manual lets headers repeat, as at a page break, so the file is ambiguous.

**Cause.** `rows.split` goes on with the same table at an equal header, and adds nothing to its `breaks`.

**Fix.** A header that cuts a group into blocks which could each be a whole group raises a question. So does one between two different rows that each give its size.

**Test.** `test_repeated_header_merges_groups` in `tests/fleet/inventory/test_headers.py`.
