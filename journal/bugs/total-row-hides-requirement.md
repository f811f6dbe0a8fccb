# A requirement on a row that passed for a total was dropped

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** Liars that stood only on "Harbour total" were not read.

**Cause.** A cell was skipped if any group's row had its text, and an unlabelled row was a total if one number fitted.

**Fix.** A requirement must sum or repeat the rows that the total covers. An unlabelled row with any requirement but a budget is no total.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_requirement_that_only_a_total_gives`, `tests/fleet/inventory/test_layouts.py::test_a_requirement_under_a_merged_name_is_no_total`.
