# On a large ledger, `withdraw` always ended with "the cluster does not answer"

Status: fixed

Rank 3. Found by an independent test of 0.10.0 with 114,000 requests.

**How it showed.** The withdrawal was made, but the command failed after 120 s. So did `--dry-run`, so nobody could list the answers that had relied on the build.

**Cause.** One call read the whole ledger, and each retry began again.

**Fix.** The client asks for about a second of the list at a time. A caller that does not ask for that still gets all of it.

**Test.** `test_no_call_has_to_list_all_that_relied_on_a_build` in [test_withdrawals.py](../../tests/catalog/test_withdrawals.py)
