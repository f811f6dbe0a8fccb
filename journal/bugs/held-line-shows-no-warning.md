# A member that holds a line back after a skip shows no warning

Status: fixed

Rank 3. Found by reading `machine/by_time.py`.

**How it showed.** [After a skip](older-stream-after-skip.md) a member waits for an earlier stream, in some cases without end. Its peers see that it has taken the later lines, and its
health did not say that its program lacked them.

**Cause.** Health knew only of values that are missing or not stable.

**Fix.** A line that has been held back for ten seconds is a warning and an alarm.

**Cost.** A lying origin that keeps its own lines waiting can raise that warning.

**Test.** `test_after_a_skip_it_waits_for_what_no_peer_has_pruned_of_an_earlier_stream` in `tests/controller/test_catching_up.py` at b61f0fd.
