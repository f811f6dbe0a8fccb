# The bridge drops a command when its controller has restarted

Status: fixed

Rank 1. Found by the testing of the example bridge, on real processes at ad3b774f.

**How it showed.** A confirmed command with two minutes to live came as `replayed`, and the breaker stayed on.

**Cause.** The bridge followed by name alone, and after a start a controller cannot know what such a reader has had.

**Fix.** The bridge saves its position, with the command, before it passes a command on. If it cannot tell whether one was carried out, it answers `null`. The price is three syncs for each command, and that a restored state file can repeat an unexpired command.

**Test.** `test_a_command_outlasts_a_restart_of_the_bridges_controller` in tests/docs/test_iec104.py.
