# A liar that sends no marks fills the disks

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** With one correct member away, folders reached 407 MiB under `--history 16`.

**Cause.** Progress needs a quorum's counts, and deleting needs a quorum's marks. A liar gave only the first.

**Fix.** While the history is overfull, a lane that has two shares takes no more. It waits as it would beside a silent liar.

**Test.** `a_liar_withholds_its_marks_beside_an_absent_member` in `testbed/streams/cases/withholding.py`, with its mutant.
