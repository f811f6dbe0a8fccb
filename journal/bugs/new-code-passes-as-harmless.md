# After `harmless`, a new code for retired units passes

Status: fixed

Rank 1. Found by a review of the manual's limits.

**How it showed.** A later export put a unit in rack R9, and its group got the wrong size.

**Cause.** The answer covered the column, and not the texts that the engineer had seen.

**Fix.** The mapping file keeps those texts under `seen`, from the time of the question, and any other is asked about. An answer from an earlier release gets the texts of the next file that is read.

**Tests.** `test_a_code_that_a_later_file_adds_is_asked_about` in tests/fleet/inventory/test_confirming.py.

**Cost.** Each new rack or model raises one question.
