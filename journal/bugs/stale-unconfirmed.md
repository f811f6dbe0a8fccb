# The last health line kept a wrong `unconfirmed`

Status: fixed

Rank 3. Found by the testing of controllers.

**How it showed.** It said 20 for good after all 20 were confirmed.

**Cause.** That field did not count as a change.

**Fix.** Every field but the three traffic counters does.

**Test.** `tests/controller/test_output.py::test_health_is_printed_when_only_the_unconfirmed_count_changes`.

**Cost.** Up to four health lines a second at a busy origin.
