# After `--accept`, `fleet` reads formulas' old results

Status: fixed

Rank 1. Found by a comparison with other spreadsheet editors' bug reports.

**How it showed.** A trusted formula asked for two liars in groups of seven. After a seventh controller was accepted, `fleet` read one liar, with no question.

**Cause.** The edit kept every saved result, and set a flag on the edited sheet that the reader ignored.

**Fix.** Every formula that refers to a cell loses its result, and the edit is refused if the reader needs one of those. The reader takes the old flag as a sign that no result can be trusted, which covers workbooks that release 0.8.0 has edited. See [the design of accepting](../networks/accepting.md).

**Tests.** `test_an_edit_that_is_not_safe_is_left_to_the_user` and `test_results_that_release_0_8_0_left_stale_are_not_read` in tests/study/test_saving.py.

**Cost.** A workbook with such a formula in a cell that is read must be edited by hand.
