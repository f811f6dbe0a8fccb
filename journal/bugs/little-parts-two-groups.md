# An empty row or a small room did not part two groups of one name

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**How it showed.** Groups of seven and five with one name were read as one of 12, with no question.

**Cause.** Empty rows counted for nothing. A room counted only if it had as many controllers as some whole group.

**Fix.** A gap that is wider than most counts as a repeated header does. Any room of four counts, unless most groups span rooms. Asking about every room of four was tried, and raised needless questions about an ordinary export in the corpus.

**Cost.** One group with an empty row in its middle is now a question.

**Test.** `test_two_groups_of_one_name_that_little_tells_apart` in `tests/fleet/inventory/test_layouts.py`.
