# `--accept` leaves a new row out of a subtotal

Status: fixed

Rank 1. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** A count over some of a table's rows stayed as it was after a controller was added, and nothing said so.

**Cause.** Only a range over all of the table's rows was taken for a total.

**Fix.** A formula that takes several rows of one of the table's columns, as a range or cell by cell, must take the new row, or the edit is left to the user. Only the user can tell which subtotal it belongs in.

**Test.** The cases `partly_counted` and `added_up` in tests/study/test_saving.py.
