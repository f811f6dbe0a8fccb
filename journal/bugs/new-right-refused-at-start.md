# A start refuses a payload that its new certificate allows

Status: fixed

Rank 3. Found by the testing of guards, on release 0.6.0.

**How it showed.** A member restarted with files that gave it a new prefix, and refused its first alarm.

**Cause.** It checked the epoch on its disk, which it was about to leave.

**Fix.** It refuses at once only what the latest certificate forbids too, and checks again when it signs.

**Test.** `test_a_start_takes_a_line_that_only_its_coming_epoch_allows` in `tests/controller/simulation/test_starts.py`.
