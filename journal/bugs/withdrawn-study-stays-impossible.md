# A study's `impossible` outlives the withdrawal of its build

Status: fixed

Rank 1. Found by an independent test of saved studies, on a real cluster before their release.

**How it showed.** After a withdrawal, a request for a network said `none-found`, and a study's row for the same network still said `impossible`.

**Cause.** A study applies the theorems itself, in the coordinator's build, and did not record that build. Reading it tested only its plans.

**Fix.** Each run names its build in the ledger. Once that build is withdrawn, `impossible` reads as `none-found`, no plan is `optimal`, and every row warns that the advice may not be the cheapest. A study that has ended early answers for the builds of all its runs.

**Test.** `test_a_saved_row_is_no_longer_impossible_once_its_build_is_withdrawn` in tests/study/test_under_faults.py, and `test_an_earlier_runs_build_counts_until_its_rows_are_replaced` in tests/catalog/test_studies.py.
