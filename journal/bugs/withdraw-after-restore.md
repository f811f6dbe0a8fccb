# After a restore, a build could not be withdrawn again, and its checks were not listed

Status: fixed

Rank 2. Found by the testing of jobs.

**How it showed.** `withdraw` said that no record names the build, which then proved the next answer.

**Cause.** A build counted as known only once it had saved something. The restore also erased the builds of checks.

**Fix.** The builds that are installed at the coordinator count as known, and `relied` keeps those of checks.

**Test.** `tests/catalog/test_withdrawals.py::test_an_installed_build_is_withdrawn_before_any_record_names_it` and
`test_a_withdrawal_after_a_restore_lists_the_checks`.

**Cost.** None.
