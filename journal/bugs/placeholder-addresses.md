# Placeholders and the wrong port column were rolled out as addresses

Status: fixed

Rank 2. Found by the testing of fleets and rollouts.

**How it showed.** `0.0.0.0`, `DHCP`, `10.0.2.x` and a switch's port number went into `group.json`, with exit 0.

**Cause.** Any word passed as a host, and any IP address as a machine's. Of two port columns the first was taken.

**Fix.** These block the group: an address that is unspecified, multicast, reserved, or a network's first or last; a half-written one; loopback beside
other hosts; a bare word under a title that says IP, or beside IP addresses. Two port columns are asked about, as two address columns are.

**Test.** `tests/fleet/rollout/test_rollout.py::test_a_placeholder_is_no_address` and `test_host_names_are_addresses_and_two_port_columns_are_a_question`.

**Cost.** A host name of letters alone needs its domain if the rest of its group has IP addresses.
