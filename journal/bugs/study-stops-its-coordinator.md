# A study stops its coordinator

Status: fixed

Rank 2. Found by the testing of checkpoints and of studies over HTTP, on real processes at ad3b774f.

**How it showed.** A workbook of 24 kB with 4,040 variants held up another engineer's calls for 9 to 13 s, and cost the coordinator its lead.

**Cause.** The study compared its variants' plans on the loop that serves all calls.

**Fix.** A study runs in a process of its own. The longest wait in the same case is 0.1 s.

**Test.** The tests of tests/study/test_under_faults.py fail if the study has no process of its own. The wait itself was measured by the script that showed the bug.
