# Two regions that number their groups alike were merged

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** Eight rings of 7 were four clear groups of 14.

**Cause.** A table in which many groups start again was taken for unsorted, headings were dropped, and "Location" was no place.

**Fix.** Order is judged by the length of runs. A group under two headings, or in two locations with three controllers each, is asked about.

**Test.** `tests/fleet/inventory/test_layouts.py::test_two_regions_that_number_their_groups_alike`.

**Cost.** A table sorted by something else first costs one answer. Of 40 shuffled files of two groups, 5 ask, where 1 did; with three groups or more, none does.

**What failed.** Asking about any group with two runs of three made 16 of those 40 ask. A group that also has shorter runs now counts as scattered.
