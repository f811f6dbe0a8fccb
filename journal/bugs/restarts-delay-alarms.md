# After many restarts, alarms wait up to 30 seconds

Found by the review of the controller's listed choices, on real processes.

**How it showed.** After 300 starts under `byzantine:2`, with every peer up, the alarms of two more starts waited 12 and 30 seconds.

**Cause.** Each start opens a stream. `Listing._pace` takes 256 on an origin's own word, and then one every 30 seconds, even if all were empty.

**Fix.** A folder keeps the same account as its peers. Once half of the allowance is spent, a start opens its stream only for a broadcast, or after the 30 seconds that earn one. The alarms of the same run then waited 0.1 s. The account uses the wall clock, but only to pace, and a clock that has jumped costs one wait.

Letting a new stream take the place of an empty one was not tried, since votes rest on listings and the members' hashes of old streams would differ. Reusing an empty stream is unsafe, as an image's lost run may have signed in it.

**Test.** `a_crash_loop_leaves_streams_for_alarms`.
