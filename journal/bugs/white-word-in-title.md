# A word of a title that is white on white is read with no question

Status: fixed

Rank 1. Found by the testing of the fixes for inventories.

**How it showed.** A title shows as "Service", after the words "Out of " in white type. With `--inactive skip`, the groups marked "yes" are left out of the fleet, and nothing is asked.

**Cause.** `grid._STRESSED` keeps the mark `invisible`, but only a cell's number format gives that. A white part of a text has the mark `white FFFFFF text`, which is dropped like any colour.

**Fix.** A part in the colour of its cell's fill is marked as invisible. Keeping every colour's mark refused a title with a red word again.

**Tests.** `test_white_word_in_title` in `tests/fleet/inventory/test_headers.py`.
