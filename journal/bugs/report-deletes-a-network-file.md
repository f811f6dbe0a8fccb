# `fleet` deletes a hand-edited network file that its inventory names

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** An edited `plans/ID.toml` was deleted by the next report.

**Cause.** Files were deleted by the form of their names.

**Fix.** A report records the digest of each protocol and plan that it writes, and the next deletes only those that still have it. An edited file that is in the way is renamed. A report whose `plans` holds a file that the inventory names is refused.

**Tests.** tests/fleet/answers/test_own_files.py.

**Cost.** Files from a report of an earlier release, or from a run that was killed, stay in the folder.
