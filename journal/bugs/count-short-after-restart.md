# A count in `missed` is short by one after a restart

Status: fixed

Rank 3. Found by reading the fix of [false-mark-on-a-parcel](false-mark-on-a-parcel.md). No release had it.

**How it showed.** A liar has signed two values for a slot that a member has skipped. The others carry the second, marked as doubled, and the member restarts between their parcels.
It never gets that line, and has been told of one too few.

**Cause.** The marks were counted in memory, and each lands only once.

**Fix.** [One mark is enough](second-value-uncounted.md), and it is saved (`machine/marks.py`). The count was also short where the others had only a summary of the first value
left. They deliver the second, and now mark it too.

**Test.** `test_the_marks_on_a_doubled_value_add_up_across_restarts` and `test_a_second_value_is_accounted_for_though_nobody_has_the_digest_of_the_first` in `tests/controller/test_parcels.py` at b61f0fd.
`tests/controller/test_missed_counts.py` at b61f0fd compares the counts of correct origins with the truth, over seeded skips, slow readers, restarts and changes. No count was short.
They are exact where each broadcast has one slot. A skipped repeat or parcel counts too, since a member cannot know what a skipped slot held.
