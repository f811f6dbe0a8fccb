# Rows that each give a quantity are read as one size

Status: fixed

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Two different rows that each give a group's size are a problem, and the size is never guessed.

**How it showed.** A group has three rows, one for each `Model`, and each has `Qty` 3. It is read as n=3, not 9, with no problem and no note. Four rows under
`Device` with `Qty` 4 give n=4, not 16. It takes as many rows as the quantity.

**Cause.** `require_one_statement` in `fleet/members.py`, and `_GroupReader._size` in `fleet/inventory.py`, take a size that equals the number of rows for
the group's own, repeated on each controller's row. `fleet/columns.py` takes `Qty` and `Quantity` for the size, though they speak of a row.

**Fix.** A quantity above 1 on several different rows is always a problem. A quantity of 1 on each controller's row is harmless.

**Tests.**

- `test_a_quantity_on_each_row_is_not_the_groups_size` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/quantities_taken_for_size.py` at 3b2959cd. Control: two rows of 3 get a problem.
