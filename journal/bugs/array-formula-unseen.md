# Only the first cell of an array formula was a formula

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** Uncalculated cells were read as no liars.

**Cause.** The formula's range was not read.

**Fix.** Every cell of the range, and every row of a merged formula, counts.

**Test.** `tests/fleet/inventory/test_shown.py::test_each_cell_of_an_array_formula_is_a_formula`.
