# A request that was open at the upgrade ended `none-found`, though a theorem ruled it out

Status: fixed

Rank 3. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** Its answer said that a protocol may exist.

**Cause.** Theorems were applied only at submission.

**Fix.** The conversion to format 5 applies them to the open requests.

**Tests.**

- `test_an_open_request_that_a_newer_theorem_rules_out_ends_as_impossible` in [test_conversion.py](../../tests/catalog/test_older_rows.py)
