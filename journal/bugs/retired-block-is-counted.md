# Controllers under a retired heading are counted

Status: fixed

Rank 1. Found by the testing of inventories.

**How it showed.** A heading row for Ashby is marked retired and has four controllers under it. A second, current heading for Ashby has seven. With `--inactive skip`, Ashby is clear with 11 controllers, and nothing is asked.

**Cause.** `joins.retire_groups` passes over a retired heading if its table has a current one for the group. `groups._runs` asks only if both headings have the same failure kind.

**Fix.** The rows from a retired heading to the next heading raise `retired`.

**Test.** `tests/fleet/inventory/test_layouts.py::test_controllers_under_a_retired_heading_beside_a_current_one`.
