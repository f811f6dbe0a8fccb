# Two groups of one name are merged if each lists its controllers in one cell

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**How it showed.** Two rows name the group Moor, and each lists five controllers. They have different rooms, or a repeated header parts them. They are read as one clear group of 10.
With a row for each controller, both files raise a question.

**Promise.** A group is read rightly or is in question, and a cell may hold "one controller, or a list".

**Cause.** `groups._lesser_block` and `_in_whole_blocks` count rows, and not controllers.

**Script.** `journal/bugs/scripts/fleet2/listed_groups_are_merged.py` at 3b2959cd.

**Fix.** Blocks are measured in controllers.

**Test.** `test_two_groups_of_one_name_that_each_list_their_controllers_in_a_cell`.
