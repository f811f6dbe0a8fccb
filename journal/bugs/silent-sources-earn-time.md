# Each silent source earns the next one more time

Status: fixed

Rank 3. An independent test of the controllers left it as a lead, and it was reproduced in the simulator.

**How it showed.** A returning member of thirteen asked four Byzantine members in turn for an alarm's body. It gave them 3, 6, 10 and 10 seconds.

**Cause.** A member doubled its patience whenever it gave a source up, since its own link might be what is slow.

**Fix.** The patience doubles only once an honest set of sources has been too slow, or one source twice. So each of those four gets 3 seconds. Among Byzantine faults, a member on a very slow link tries more sources before it has enough patience.

**Test.** The case `each_silent_source_gets_no_longer_than_the_first`, and its mutant.
