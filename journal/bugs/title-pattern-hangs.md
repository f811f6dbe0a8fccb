# An inventory of 158 bytes hung the reader

Status: fixed

Rank 2. Found by the testing of inputs.

**How it showed.** A cell of 40 times "F" and a "T" never ended.

**Cause.** A word stood twice in a title's repeated pattern, so each doubled the search.

**Fix.** Each repeat is atomic.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_long_row_of_one_titles_words_is_no_title`.
