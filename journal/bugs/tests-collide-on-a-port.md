# A test failed now and then with "Address already in use"

Status: fixed

A fault of the tests. Found by a run of them on a busy machine.

**How it showed.** `test_listening.py` failed once, when its controller could not listen.

**Cause.** It took a port that was free on `::1`, and the controller then listened on every address. With 900 other ports in use on `127.0.0.1`, that
failed in 63 of 500 tries. It also let the port go before the controller took it, as did `test_a_group_of_node_processes` and
`test_each_role_starts_by_its_own_command_in_any_order`.

**Fix.** They use [reserved_ports](../../testbed/ports.py), which holds a port on every address until the test ends. That failed in none of 500 tries.

**Test.** `test_a_name_that_is_loopback_or_ipv6_here_is_reached` in `tests/controller/test_listening.py` at b61f0fd.
