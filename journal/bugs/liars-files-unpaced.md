# A liar's files are paced only while others broadcast

Status: fixed

Rank 2. Found by the review of the ported tests.

**How it showed.** All 60 MiB arrived in 1.5 simulated seconds, where 0.5.0 allowed 20.

**Cause.** A lane's allowance was infinite in a quiet group.

**Fix.** Among liars, bytes beyond 4 KiB for each broadcast get 8 MiB a second.

**Tests.** `test_a_liars_files_are_paced_while_nobody_else_broadcasts` in `tests/controller/simulation/test_traffic.py`.

**Cost.** A correct origin's files get that rate too.

**Still open.** A window that is handed over comes whole, and only the next one waits. Pacing within a window would slow every member that catches up after a change. The next test in that file is expected to fail.
