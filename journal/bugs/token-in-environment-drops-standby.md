# With another token in `RBFOUNDRY_TOKEN`, a command forgot the second coordinator

Status: fixed

Rank 3. Found by the testing of clients and connectors, on release 0.4.0.

**How it showed.** With both coordinators in the saved login and the first paused, the command waited for that one alone.
`journal/bugs/scripts/clients/token_in_environment_drops_standby.py` at 3b2959cd shows it.

**Cause.** The saved addresses were taken only with the saved token.

**Fix.** They are always taken. With another token they may be an earlier cluster's, so a 401 from one that was not named ends no call.

**Test.** `tests/web/test_client_faults.py::test_another_token_keeps_the_saved_coordinators`.

**Cost.** None.
