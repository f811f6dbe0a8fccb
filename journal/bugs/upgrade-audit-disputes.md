# After an upgrade, the idle audit disputed a sound key

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** A file that 0.3.0 had verified was past 0.4.0's limit on the work of finding a key. The audit raised an alarm, and the key was
disputed for good.

**Cause.** The audit took every `InputError` for a flaw.

**Fix.** That limit has an error of its own. An audit that meets it skips the test of the key, and still replays or re-checks the verdict. New
verdicts are refused as before.

**Tests.**

- `test_a_newer_limit_on_keys_refuses_new_verdicts_and_disputes_no_saved_one` in [test_conversion.py](../../tests/catalog/test_older_rows.py)

**Costs and choices.** A key that 0.4.0 has disputed stays so.
