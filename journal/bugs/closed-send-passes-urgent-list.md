# A setting whose connection has closed loses to the process's earlier urgent list

Status: fixed

Rank 1. Found by the testing of the controllers, on real processes at cc80bdd0.

**How it showed.** A `send` timed out behind its program's urgent list. After the next connection was opened, it got a lower version than the list's last setting.

**Cause.** A new connection waited until closed ones had been read, so their requests were not allowed to wait for anything, and passed urgent ones without a gap.

**Fix.** A closed connection's requests wait like any other, and only the broadcasts of later connections wait for them. See [the order of one process's calls](../controller/order-of-calls.md).

**Test.** tests/controller/node/test_order_model.py.
