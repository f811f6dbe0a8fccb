# A live run named `silence` whether or not a liar withheld anything

Status: fixed

Found by a reading of the fixes for live runs.

**How it showed.** A run whose liar was a mere listener listed `silence` among its faults.

**Cause.** The order to attack logged it.

**Fix.** The liar logs it when it drops a vote that counts towards one of its own rules that send.

**Test.** `test_a_liar_is_said_to_be_silent_only_if_it_had_something_to_say` in tests/live/test_confirmed.py.

**Cost.** None.
