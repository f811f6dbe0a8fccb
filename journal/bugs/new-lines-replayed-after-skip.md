# After a crash and a skip, lines that were sent meanwhile come as `replayed`

Status: fixed

Rank 3, and in no release. Found by the testing of the fix for [liars-old-id](liars-old-id.md), on real processes.

**How it showed.** `journal/bugs/scripts/core3/new_lines_replayed_after_skip.py` at b61f0fd7. In a group with liars, a member is killed, and returns on its own disk without `--after`. It gets
`missed`, and then as `replayed` all that its peers still keep, although none of that was sent before the crash.

**Cause.** After any skip, a member without a position doubted every id up to its peers' highest.

**Fix.** It does so only if some peer may have told an earlier life of the skipped slots. That is still so if the gap begins with what was in flight at the crash, or if a peer
is down or has restarted.

**Test.** `test_what_was_sent_while_a_member_was_down_is_new_although_it_has_missed_the_first_of_it` in
`tests/controller/test_needless_replays.py` at b61f0fd.
