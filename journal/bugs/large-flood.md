# A liar's files hold up other origins' alarms

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** The liar broadcast 1 MiB values in all its 16 streams. Urgent alarms were printed after 1 to 6 s, against 10 ms when
calm.

**Cause.** A member took payloads in faster than its program could be given them, and the log is one queue. Origins were paced by slots, not
by bytes.

**Fix.** In a group with liars, each lane's new payloads are fetched at 8 MiB a second at most, after a burst of 4 MiB, and its streams take
turns. Catching up is not paced. The alarms now take 6 to 19 ms.

**Cost.** A correct origin in such a group is held to the same rate. The limit ignores how far the reader is, since a slow reader must hold
up nobody.

**Test.** In `tests/controller/test_payload_shares.py` at b61f0fd:
`test_a_liars_files_come_no_faster_for_being_in_many_streams_and_each_stream_has_its_turn`.

**Since 0.6.0.** `test_retired_reports.py` counts the files that pass an alarm on its way to a program, over real sockets. `journal/bugs/scripts/nodes/large_flood.py` at 3b2959cd times a real node's standard output, with the report's limit of 500 ms.
In both, the flood comes from a real member's two lanes, so at most a share of each is unstable.
