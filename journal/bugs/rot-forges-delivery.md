# One flipped bit makes a healthy member deliver a forgery

Status: fixed

Rank 1. Found by the testing of controllers under crashes and restarts.

**How it showed.** One bit of a stopped member's `history.db` was flipped. It served `tap7=9` for `tap7=1`, and a healthy member delivered
that. `journal/bugs/scripts/core/rot_forges_delivery.py` at b61f0fd shows it.

**Cause.** Rows had no checksum, and without liars one witness is believed.

**Fix.** Each row has a CRC-32 of its key and value. A search that finds nothing, or ends, checks the rows beside it too, so a damaged key
cannot hide rows. A bad record of the redo file that a good one follows is damage, not a torn end. The member stops, and says how to refill
it.

**Cost.** Folders are now of format 4. The first start rewrites the database in one transaction, so it needs as much free space again.
Damage from before that start is not seen, and a damaged last record of the redo file reads as an old disk.

**Tests.** In `tests/controller/test_damage.py` at b61f0fd: `test_a_flipped_bit_neither_changes_a_row_nor_hides_one`,
`test_a_damaged_record_is_not_taken_for_the_end_of_the_redo_file`, `test_a_member_stops_rather_than_serve_a_damaged_value`.
