# `--inactive skip` left out shaded rows that said "Active"

Status: fixed

Rank 1. Found by the testing of inputs.

**How it showed.** A group of 10 was clear with 8.

**Cause.** Any look with the word "grey" counted as greyed out, whatever the status.

**Fix.** The option takes no row for a fill or bold type, and none for its format if a column says that it is in service.

**Test.** `tests/fleet/inventory/test_reach.py::test_skip_takes_neither_a_shaded_row_nor_one_that_says_it_is_active`.

**Cost.** A grey fill for retired rows costs one answer. Four files of the corpus now ask.
