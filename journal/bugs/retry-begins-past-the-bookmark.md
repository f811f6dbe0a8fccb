# A new reading task can begin past the bookmark

Status: open

Rank 2. Found by the testing of the fixes for embedded readers (`scripts/wills/retry_begins_past_the_bookmark.py`).

**How it showed.** A program's main task leaves its loop on the first of five commands. Another task reads the log and ends. The main task then tries again under `wait_for`, and gets only later events. The five come after the next start.

**Promise.** "A new task begins at the bookmark."

**Cause.** `Bookmark.place_of` leaves out a lent hold whenever some hold is vacant, and `is_lent` is never cleared.
