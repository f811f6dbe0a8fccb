# A slip on the sheet of requirements left the real group without them

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** "Harbor" had the limit on steps, and Harbour was clear with none.

**Cause.** Only a group with no size at all was asked about.

**Fix.** Any group that one of two joined tables lacks is a question.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_group_in_only_one_of_two_joined_tables`.

**Cost.** A sheet that lists only some groups costs one answer.
