# A relay that drips bytes keeps restarted members from starting

Found by the testing of controllers against Byzantine members, on real processes.

**How it showed.** Five correct members on a ring restarted. The Byzantine hub passed each handshake, and then a byte every two seconds. After 131 seconds no member had accepted an alarm.

**Cause.** Any byte counts against silence, so only `Router._is_held_up` can end such a connection. It demands an honest set of neighbours that are `up`, and those need the same routes to come up.

**Fix.** Until a member has started, it takes a peer for level if that has answered and listed its stream (`Machine.level_peers`). The same run then had all alarms delivered after 13 seconds.

**Test.** `tests/controller/links/test_dripping.py`.
