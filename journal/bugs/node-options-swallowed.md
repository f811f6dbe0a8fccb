# Node options that are not parted by semicolons are swallowed by the first

Status: fixed

Rank 1. Found by the independent test of the operator's tools of 0.9.0, on real processes.

**How it showed.** `urgent ALARM, expire PULSE=5, prefix set:` was read as one urgent prefix. The controller got no expiry and no limit on what it may send, and nothing asked about it.

**Cause.** A value was any rest of the text up to a semicolon.

**Fix.** A value is refused if it holds another option, or a comma and a space.

**Test.** `test_bad_node_options_block_their_group` in tests/fleet/rollout/test_devices.py.

**The second testing** found `expire PULSE=5,TRIP=5` and `urgent ALARM Expire PULSE=5` still swallowed. Both are now refused too.
