# A code such as rack "Z9" could hide a retired unit

Status: partly fixed

Rank 1. Found by the blind tests of inventories.

**How it showed.** The unit was counted with no question.

**Cause.** One or two letters beside a number were always harmless.

**Fix.** Where three in four of a column's codes have the same letters, a code with others is asked about. So are a row for each port ("RTU11:P1", "RTU11:P2"), and blocks of rows named "A1" and "a1". A code that is shaped like the rest still passes: only a question about every such column would catch it, and [that](../live/inventory-harmless-shapes.md) left 20 of 96 ordinary files without one.

**Test.** `tests/fleet/inventory/test_files.py::test_a_code_unlike_the_others`, `tests/fleet/inventory/test_files.py::test_a_rack_for_retired_units_that_is_named_like_the_others`.
