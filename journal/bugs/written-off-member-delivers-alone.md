# A member that is written off while it runs can deliver alone

Status: open where fewer than half may crash. No fix exists elsewhere

Found by [an independent review](../controller/receipts.md#review-of-limits-8-and-9) of limit 9, which had called it unavoidable.

**How it showed.** In the simulator, one member of four is cut off and then written off with `--gone`. It delivers its own alarm, which no other member ever gets. The promises count such a member as crashed, so none of them is broken.

**Cause.** Without `uniform`, a protocol may deliver before any peer has the batch.

**Fix.** None is built. Every broadcast could wait for a quorum, as commands do, which costs a round trip and further messages. A `uniform` model already offers that.

**Test.** `test_a_member_that_is_written_off_while_it_runs_delivers_no_alarm_alone` in [test_open_bugs.py](../../tests/controller/streams/test_open_bugs.py) is expected to fail.
