# With `PYTHONUNBUFFERED=1`, output was cut at 64 KiB

Status: fixed

Rank 2. Found by the testing of proofs.

**How it showed.** `check --shards --json` into a slow pipe printed 65,536 bytes of its object, and exited as usual.

**Cause.** Unbuffered, Python's text layer drops the rest of a short write.

**Fix.** Each command opens its output and errors with a buffer that is flushed by lines.

**Test.** `tests/cli/test_signals.py::test_a_short_write_loses_no_output_when_python_is_unbuffered`.

**Cost.** None.
