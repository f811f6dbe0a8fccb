# The bridge answers `null` for a command that it has answered

Status: fixed

Rank 3. Found by reading the code of 0.10.0, and then shown by its test.

**How it showed.** Once its controller refused the saved position, every unexpired command came again as `replayed`, and got a second answer.

**Cause.** The position was all that the bridge remembered.

**Fix.** Its state also has the ids of the unexpired commands that it has taken.

**Test.** `test_a_command_is_not_answered_again_once_the_controller_refuses_the_position` in tests/docs/test_iec104.py.
