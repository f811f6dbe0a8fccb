# A liar that calls nothing stable fills the memory

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** With one correct member away, memory grew by 3 GiB an hour.

**Cause.** A crowded row always had room for the slot after its stable ones, but instances end only once a quorum calls them stable.

**Fix.** A crowded row's room begins at its oldest open slot.

**Test.** `a_liar_calls_nothing_stable_beside_an_absent_member` in `testbed/streams/cases/withholding.py`, with its mutant.
