# One more edit hides two groups of one name, or a ragged row

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**How it showed.** The group is clear in each of these files, and is in question without the last detail:

- Two groups of five have one name and two rooms, and each room stands only in its first row, as a merged cell is saved. They are read as one of 10.
- They have their room in every row, and one controller was added at the file's end. They are read as 11.
- A header parts them, and a page break repeats it within the second. They are read as 10.
- Lines end with a separator, one lacks its budget, and another line lacks the separator. The limit on steps becomes the budget.
- A budget is `1,200`, and the other rows leave out their empty last field. It is read as 1, with 200 steps. Only the sound rows are asked about.

**Promise.** A group is read rightly or is in question. Merged cells apply to each row that they span, also after saving as CSV.

**Cause.** `groups._blocks` starts a block at each blank cell, late row or header, and one block under four rows makes `_in_whole_blocks` sure of the whole group. `rows._check_widths` trusts each row of the header's width, even where most rows have another.

**Script.** `journal/bugs/scripts/fleet2/inventories_still_misread.py` at 3b2959cd.

**Fix.** Rows are counted by their room, wherever they stand, and a blank is the room above. Any repeated header with four rows on each side raises a question. A row is trusted only if it has both the header's width and the usual one.

**Test.** `test_two_groups_of_one_name_are_seen_through_a_further_twist` and the next, in `tests/fleet/inventory/test_layouts.py`.
