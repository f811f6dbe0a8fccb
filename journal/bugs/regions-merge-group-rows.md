# Two regions' group rows of one name become one group

Status: fixed

Rank 1. Found by the testing of inventories.

**How it showed.** A file has a row for each group. North and South each have Ring 1 to Ring 3, with equal sizes and requirements, on two sheets, in two tables or under two headings. The fleet has three clear groups in place of six.

**Cause.** `groups.check_groups` compares sheets and headings only for rows of controllers, and `members._require_one_size` takes equal rows for repeats.

**Fix.** Rows that each give a size raise `group` if they stand in two parts, unless their tables have different requirements. Any unknown row between two groups ends a part, even if it is ignored.

**Test.** `tests/fleet/inventory/test_layouts.py::test_two_regions_with_a_row_for_each_group`.

**What failed.** Asking about equal rows within one part too. A table that is pasted twice must read as it does once.
