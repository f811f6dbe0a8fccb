# A named reader's positions fall

Status: fixed

Rank 2. Found by the second testing of the controllers' changes, on real processes. It was never released.

**How it showed.** A reader left without `handled`, came back and finished, and came back again. Its next position was about 2^24 below the last.

**Cause.** The fix for [readers that poll](polling-reader-grows-the-folder.md) shared the oldest series that would give the same events.

**Fix.** Only the newest series is shared, since no position is above its own.

**Test.** `test_a_names_positions_rise_after_it_has_left_an_event_unfinished` in tests/controller/log/test_new_readers.py.
