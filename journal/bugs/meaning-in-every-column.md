# The meaning of a status code applied to every column

Status: fixed

Rank 1. Found by the testing of unusual files.

**How it showed.** With `--meaning 4=retired`, the controller in bay 4 was left out.

**Cause.** Meanings were keyed by the value alone.

**Fix.** A meaning holds only where one column can be meant. Elsewhere the value is asked about.

**Test.** `tests/fleet/inventory/test_reach.py::test_a_meaning_that_may_be_another_columns`.
