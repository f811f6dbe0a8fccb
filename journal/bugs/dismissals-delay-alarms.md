# At a full socket, an alarm queues behind the dismissal of waiting clients

Status: fixed

Rank 3. Found by the testing of the controllers, on real processes at cc80bdd0.

**How it showed.** After a start beside a dead member, 1,200 callers kept sending ordinary broadcasts. Each alarm took 4 to 7 s.

**Cause.** The node dismissed one client for each turn of its machine, and looked at all 512 for each.

**Fix.** It dismisses as many as have come, in one step. With only that, 2 of 10 alarms got `busy`, since every place was now held by a client that had waited under three seconds. So a client whose ordinary broadcasts are held up gives way at once. All ten alarms then took at most 0.11 s.

**Test.** `test_as_many_waiting_clients_are_dismissed_in_one_step_as_have_come` in tests/controller/node/test_alarms_pass.py.
