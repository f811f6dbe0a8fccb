# "No end date" was read as a past date

Status: fixed

Rank 1. Found by the testing of unusual files.

**How it showed.** Controllers with 1970-01-01, 31.12.99 or 35-06-01 under "Valid to" were left out.

**Cause.** Only zeros up to 1900 were known, and days were not checked.

**Fix.** An end is past only if every valid reading is after 2001-01-01 and before today. Any other is asked about by its own value.

**Test.** `tests/fleet/inventory/test_reach.py::test_an_end_date_that_may_mean_none`.

**Cost.** Each real end date before 2001 costs an answer.
