# A line that is confirmed just as the rest seal holds up its origin for three seconds

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seeds 105473 and 105883 on 8a88368.

**How it showed.** A group moves from a crash model to one with liars. An origin confirms a line in the old epoch, alone or with a removed member, a few
milliseconds after the others have sealed. That line and the later ones of its lane, alarms too, reach nobody for three seconds.

**Cause.** A member gave its peers three seconds to fetch a value before it carried it, though nobody can fetch from one holder among liars.

**Fix.** An origin carries after 0.2 seconds if all that is left has no more holders than twice the liars.

**What was tried.** The same for every origin's values. A member then carried a parcel that had just landed, before its peers had reported it, and that let a
liar carry again.

**Test.** `tests/controller/test_line_at_the_seal.py` at b61f0fd.
