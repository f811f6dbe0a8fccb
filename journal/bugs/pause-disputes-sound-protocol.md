# A pause of 35 s makes a live run call a verified protocol `violated`

Status: fixed

Rank 1. Found by the testing of answers and live runs.

**How it showed.** `rbfoundry live` of Bracha's protocol is stopped for 35 s, as by Ctrl-Z, while its nodes end the drills. It exits with 10: `checked` is `verified`, and the violation is `cost`, "3 broadcasts took 2970 messages, not 1485". When a whole cluster is stopped for 35 s, and the nodes go on a moment before their run, the verified winner is disputed.

**Promise.** A pause may cost time, never a right answer. On a cluster, a violation disputes the key for good.

**Cause.** A live node sends no heartbeats, yet `Links._close_silent_channels` closes a connection after 30 s of real time. The nodes connect again and send their votes again. `Script._calm` tests for a reset before `_audit`, whose `stage.logs()` then asks every node for a new status. `_count` adds up the votes of those later statuses.

**Fix.** The count uses the statuses of the moment at which no reset was seen. Logs are read again until no node has stirred during the reading, since logs of different moments could also show a false lack. No real-time limit closes a live node's connection.

**Test.** `test_connections_that_are_reset_as_the_logs_are_read_accuse_nobody` in tests/live/test_false_alarms.py.

**Cost.** None. A key that an earlier release disputed in this way stays disputed.

**Script.** `journal/bugs/scripts/answers/pause_disputes_sound_protocol.py` at 3b2959cd, with `--command` for the first case.
