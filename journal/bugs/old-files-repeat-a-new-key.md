# After a restore with old files, a newer key's broadcasts are `delivery` events again

Status: fixed, if a member that only the lost folder had met is in reach

Rank 1. Found by the simulator (`--relapses`, seeds 23 and 536).

**How it showed.** A member went back to an image with its old `group.json`, and heard from every key that it knew. After a restart it learned of a newer key, whose broadcasts the lost folder had delivered.

**Cause.** Once all known keys had spoken, a series took every further key for new.

**Fix.** If a peer has met this member and the folder does not remember it, no key known by then counts as new. Nor does one of which a suspect start learns (seed 700051620, in `test_repeats.py`). What that peer shows of later certificates is doubted too, even after the origin's word, since the origin may have gone back as well. Doubting every new key was tried, and made a new member's first lines `replayed` at members that had lost nothing.

**What is left.** In seed 600390554 the lost folder got the new key's broadcast through a third member, and never met that key. Seed 600367158 has the same cause, and both are expected to fail.
Doubting each key that a member learns of while it counts as having lost its folder was tried, and mended neither, since that had ended by then.
[A later fix](earlier-run-passes-for-news.md) mended seeds 600374925, 600390231 and 630000113.

**Cost.** After such a restore, what a new member sent while this one was down can come as `replayed`, although the program never had it.

**Test.** `test_a_key_that_only_a_lost_folder_knew_gives_no_second_delivery` in `tests/controller/simulation/test_verdicts.py`.
