# A new client gave up after 1 s if the coordinators were restarting

Status: fixed

Rank 2. Found by the testing of access.

**How it showed.** `Client(patience=60)` and `follow` failed during a restart of 3 s.

**Cause.** Addresses that had never answered this client were taken for a slip, whatever it was told.

**Fix.** A patience that is given, and an address with a saved login, get all their time. Only with neither is there a short cut, of 10 s, which the
manual states.

**Test.** `tests/web/test_client_faults.py::test_a_new_client_outlasts_a_restart`.

**Cost.** A mistyped port is reported after 10 s. A cluster that is down but has a saved login is reported after 120 s, or 5 s by `status`.
