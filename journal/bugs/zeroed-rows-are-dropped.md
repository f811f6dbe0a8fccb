# Rows that a crash has replaced by zero bytes were dropped without a word

Status: fixed

Rank 2. Found by the testing of inventories.

**Cause.** Control characters are taken out of every cell, so the zeroed part was an empty row.

**Fix.** A CSV file with 16 zero bytes in a row is refused.

**Test.** `test_rows_that_have_become_zero_bytes`.
