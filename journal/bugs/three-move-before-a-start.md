# Three replicas that move before a ledger's start leave a rival behind

Status: open

Rank 1. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md).

**Promise.** `move` keeps three old folders from starting a ledger beside two empty ones, and a restored ledger that has yet to start may move any number (docs/recovery.md).

**How it shows.** [The script](scripts/operator7/three_move_before_a_start.py). After a restore, or an upgrade from 0.3.0, three replicas move on copies of their folders. Later the old machines start beside two empty replacements,
and a saved request gives 404. After an upgrade from 0.5.0 or 0.6.0, the moves are refused.

**Cause.** `move` (replica/moves.py) asks for no witnesses if no folder is `settled`, as if none could be left behind then.
