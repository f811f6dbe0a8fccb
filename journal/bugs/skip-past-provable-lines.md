# A skip passes lines that a holder has and its peers can vouch for

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seed 3038451. Shown in simulated time only.

**How it showed.** In a group with liars, one peer holds a whole stream. The others have skipped its first lines, and pruned the next. A member that lacks all of it reports both parts as `missed`.

**Cause.** Nobody can vouch for the first part, so the holder uses up its time there. The skip then went to the end of what the others had pruned.

**Fix.** A peer that is asked for a slot that it has skipped says where its digests begin again. The skip ends there, and the holder gets its time back, three times in a gap.

**Cost.** A holder that lies can then make such a member wait ten seconds more, and skip once more, each time.

**Test.** `test_a_skip_ends_where_its_values_have_witnesses_again` in `tests/controller/test_only_holder.py` at b61f0fd.
