# Adjacent groups of one name are joined despite a column or subtotals

Status: fixed

Rank 1. Found by the testing of inventories.

**How it showed.** A file that is sorted by group has Ring 1 twice: seven rows with North under Owner, Building or Department, and seven with South. Ring 1 is clear with 14 controllers. So it is if each block ends with `Subtotal,7`.

**Cause.** `columns._spread` compares only places and locations, and `groups._part` does not end a part at a total.

**Fix.** A total ends a part of a table, as a heading does. Buildings and owners are compared as locations are. A lesser column, such as Room, raises a question if each of its blocks could be a whole group.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_subtotal_ends_a_group` and `test_adjacent_groups_of_one_name_that_a_column_tells_apart`.

**Cost.** One question if a group has a subtotal within it, or three controllers for each of two owners.
