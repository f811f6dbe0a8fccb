# A member that was written off while it ran delivers alone

Status: open

Found by the review of the controller's listed choices, on real processes.

**How it showed.** Under `crash:3`, a member was cut off and named with `--gone`. It accepted a command, carried it out, and later exited. No other member got the command, and its writer got no `unconfirmed`.

**Cause.** Without `uniform`, an origin delivers before anyone else has the batch. The others have closed its epoch without it.

**Fix.** None is known without `uniform`, since this equals a crash just after a delivery. With `uniform` it does not happen. The writer could still be told `unconfirmed`.

**Test.** `test_what_a_member_delivers_after_it_was_written_off_reaches_the_others` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
