# After a folder has moved, a new alarm comes as `replayed`

Status: fixed

Rank 2. Found by the testing of the fixes for controllers, on real processes (script (`journal/bugs/scripts/programs2/moved_folder_makes_news_replayed.py` at 3b2959cd)). It came with [the fix for an earlier run's broadcasts](earlier-run-passes-for-news.md): commit 2488c30d gives a `delivery`.

**How it showed.** A member of five is stopped, and its folder is copied to another disk. Meanwhile an origin restarts, has an alarm confirmed, and dies or restarts again.
The member's program goes on from its saved position, which the folder accepts, and gets the alarm as `replayed`. Nobody has lost anything, and no folder of that member ever had the alarm.
A program that acts only on a `delivery`, as the manual tells it to, drops the command. With the folder left in place it is a `delivery`.

**Promise.** A program that passes its position "sees each event exactly once", and `replayed` is for a broadcast that it may already have seen.

**Cause.** `Starting.on_hello` calls `doubt_up_to` for every head whenever the start is suspect, which a copy is. `Readers._narrow` then merges that `shown` place into the word of every series that ever began without a position, however long ago its doubt was settled.
Only the runs that have spoken to this member are exempt. A position that this folder gave out cannot have been followed by a lost folder's events unless the program itself went back, so such a series need not doubt them.

**Fix.** What a suspect start is shown, and the keys of which it learns, are doubted only by series that began without a position in that start, or in an earlier one that had not yet caught up.

**Test.** `test_a_program_with_its_position_gets_news_as_deliveries_after_its_folder_has_moved` in `tests/controller/simulation/test_repeats.py`.
