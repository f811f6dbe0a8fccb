# Merged cells saved as CSV lost liars, step limits and ports

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** A value merged over two groups reached only the first, and a merged port only one controller.

**Cause.** Only the group and the region were filled down. Any other blank meant "none".

**Fix.** In a CSV file that names each group once, such a blank under a group that has a value is a problem until the file says "none". A port on a group's
first row holds for its other rows.

**Tests.**

- `test_a_value_that_may_have_been_merged_over_two_groups` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_merged_port_is_every_controllers` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_number_that_is_merged_sideways` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** A file of that form whose blanks do mean "none" needs an edit. The two cannot be told apart, and filling down would be a guess.
[Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
