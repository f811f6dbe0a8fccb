# Three sites of three controllers were a group of three

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** A row for each site, each with the size 3, gave n = 3.

**Cause.** Rows were taken for controllers if their number equalled the size.

**Fix.** Only an identifier can make them controllers, and rows that differ in a place never are.

**Test.** `tests/fleet/inventory/test_layouts.py::test_as_many_rows_as_the_size_that_each_gives`.
