# Three replicas that move before a ledger's start leave a rival behind

Status: fixed

Rank 1. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md).

**Promise.** `move` keeps three old folders from starting a ledger beside two empty ones, and a restored ledger that has yet to start may move any number (docs/recovery.md).

**How it shows.** The script (`journal/bugs/scripts/operator7/three_move_before_a_start.py` at 3b2959cd). After a restore, or an upgrade from 0.3.0, three replicas move on copies of their folders. Later the old machines start beside two empty replacements,
and a saved request gives 404. After an upgrade from 0.5.0 or 0.6.0, the moves are refused.

**Cause.** `move` (replica/moves.py) asks for no witnesses if no folder is `settled`, as if none could be left behind then.

**Fix.** A folder records the view in which it was formatted or restored. While it is in that view, it stands in a cold start only if four disks hold data, so three such folders start nothing.
A move then needs two witnesses, so of any four folders one knows of it. Every other ledger needs three, and that includes an upgraded one.

**What was ruled out.** Asking for three witnesses always would refuse the usual restore, in which three lost machines are replaced.

**Cost.** A ledger that loses two folders before its first start must be made again or attested. To move four at once needs `--old-folder-is-gone`.

**Tests.** `test_three_folders_that_were_left_before_the_first_start_start_no_ledger` and the next two in `tests/ledger/membership/test_moves.py`.
