# An alarm waits behind its own program's list

Status: fixed

Rank 2. Found by the testing of the controllers, on real processes at cc80bdd0.

**How it showed.** With `--urgent`, a list of files and short alarms over a slow link held up the program's next alarm for 35 s. After a start beside a dead member, a list of commands held it up by 3 s for each 4 MiB.

**Cause.** An alarm waited for any list whose next request was urgent. That list might itself be waiting for room in the ordinary lane, or for absent peers.

**Fix.** Each lane of a connection has its own room. An alarm passes a connection that lacks ordinary room, and a list of commands that waits for peers. The urgent payloads that it passes are refused.

**Test.** tests/controller/node/test_order_model.py, and `test_an_alarm_passes_its_own_processs_list_of_commands_at_once` in test_alarms_pass.py.
