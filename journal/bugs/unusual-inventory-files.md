# Unusual files got tracebacks or wrong messages, and answers were lost

Status: fixed

Rank 3. Found by the testing of inputs.

**How it showed.** `.ods`, HTML and very long cells were refused without the cause, and spaces after a quote without need. Long numbers and a Latin-1 terminal gave tracebacks. A stray cell took 2.6 GB. A link or a pipe was replaced, and an answer under a respelled key, or about one comment in two places, was never taken.

**Cause.** Each case was unforeseen.

**Fix.** Each is read or refused by name. A worksheet's extent is checked before it is loaded.

**Test.** `tests/fleet/inventory/test_files.py`.

**Cost.** A worksheet's rows times its columns may be at most 10 million.
