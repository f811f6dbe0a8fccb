# After a crash loop, a member can be left unable to send

Found by the testing of controllers' streams, on real processes. The written case found the first cause below.

**How it showed.** Under `byzantine:1`, a member started 1,400 times, and its connections were reset while an alarm waited. The alarm was never accepted. On the simulator, with the real limits, 275 starts and a reset are enough.

**Cause.** There are two. A new connection makes a peer forget the stream that it has not listed, but `Listing._paced` keeps the forgotten object, which wins the tie with the same stream when that is shown again. And a peer keeps 1,024 unlisted streams of a name and drops the first that it heard, which can be the running one. Either way `Listing.advance` finds that the origin no longer lists the stream, and the origin never shows it again.

**Fix.** A stream that is shown again wins the tie, and the stream that waits for its turn is never dropped as hearsay. A crash loop also [no longer opens so many streams](restarts-delay-alarms.md).

**Test.** `a_start_whose_stream_is_paced_gets_its_turn`.
