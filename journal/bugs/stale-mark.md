# A liar makes each restart look like an old disk

Status: fixed

Rank 2. Found by the testing of controllers against liars.

**How it showed.** A member had once had its disk replaced. At each later restart the liar handed back a mark from before that. The member
raised an alarm, and gave new lines as `replayed`.

**Cause.** Any genuine mark of a life that the disk did not know counted as proof that the disk was old.

**Fix.** A mark names its disk's era. A disk that learns of a lost one moves to a later era, and ignores marks of earlier ones. So each loss
counts once, whether the new disk was empty or an old copy.

**Cost.** A mark's seal has 12 bytes instead of 16.

**Tried.** An id for each folder would miss the case of an old copy, which has the same id.

**Test.** In `tests/controller/test_needless_replays.py` at b61f0fd:
`test_a_liar_cannot_use_a_lost_disks_mark_at_later_starts`.
