# Rows that each give a quantity are read as one size

Status: open

Rank 1. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Two different rows that each give a group's size are a problem, and the size is never guessed.

**How it shows.** A group has three rows, one for each `Model`, and each has `Qty` 3. It is read as n=3, not 9, with no problem and no note. Four rows under
`Device` with `Qty` 4 give n=4, not 16. It takes as many rows as the quantity.

**Cause.** `require_one_statement` in `fleet/members.py`, and `_GroupReader._size` in `fleet/inventory.py`, take a size that equals the number of rows for
the group's own, repeated on each controller's row. `fleet/columns.py` takes `Qty` and `Quantity` for the size, though they speak of a row.

**Script.** [quantities_taken_for_size.py](scripts/clients/quantities_taken_for_size.py). Control: two rows of 3 get a problem.
