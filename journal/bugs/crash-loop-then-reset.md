# After a crash loop, a member can be left unable to send

Status: open

Found by the testing of controllers' streams, on real processes. The written case found the first cause below.

**How it showed.** Under `byzantine:1`, a member started 1,400 times, and its connections were reset while an alarm waited. The alarm was never accepted. On the simulator, with the real limits, 275 starts and a reset are enough.

**Cause.** There are two. A new connection makes a peer forget the stream that it has not listed, but `Listing._paced` keeps the forgotten object, which wins the tie with the same stream when that is shown again. And a peer keeps 1,024 unlisted streams of a name and drops the first that it heard, which can be the running one. Either way `Listing.advance` finds that the origin no longer lists the stream, and the origin never shows it again.

**Fix left to try.** Keep the paced stream by its id, drop the lowest hearsay, and have an origin repeat its running stream until a quorum lists it.

**Test.** `test_a_reset_after_a_crash_loop_does_not_stop_a_member_from_sending` and `test_the_empty_streams_of_a_long_crash_loop_do_not_crowd_out_the_running_one` in `tests/controller/streams/test_open_bugs.py` are expected to fail.
