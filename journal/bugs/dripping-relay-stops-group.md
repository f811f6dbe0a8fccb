# A relay that drips bytes keeps restarted members from starting

Status: open

Found by the testing of controllers against Byzantine members, on real processes.

**How it showed.** Five correct members on a ring restarted. The Byzantine hub passed each handshake, and then a byte every two seconds. After 131 seconds no member had accepted an alarm.

**Cause.** Any byte counts against silence, so only `Router._is_held_up` can end such a connection. It demands an honest set of neighbours that are `up`, and those need the same routes to come up.

**Fix left to try.** Give a route up if the peer has not answered on it while an honest set of neighbours has, whether or not those are `up`.

**Test.** `test_a_dripping_relay_is_given_up_though_the_neighbours_have_restarted_too` in `tests/controller/links/test_open_bugs.py` is expected to fail.
