# A short row passes where rows end with a separator

Status: fixed

Rank 1. Found by the testing of inventories.

**How it showed.** The header has five fields, and rows such as `Ashby,7,300,0,2,` have six. The whole rows are asked about, while `Carlton,7,300,2,` is clear as `crash:2` in place of `byzantine:2`. The same happens if the header ends with a comma too and most rows are short.

**Cause.** `rows._check_widths` picks one width and trusts each row that has it, even where most rows, or the header, have another.

**Fix.** A row that ends with a separator is in question if it is shorter than the header, or than a third of the rows (at least two) that end so too. If every row ends so, one longer row is enough.

**Test.** `tests/fleet/inventory/test_layouts.py::test_a_short_row_among_rows_that_end_with_a_separator`.

**Cost.** In such a file one split cell holds up every group, since the two cases have the same shape. `test_edits.py` forbade that, and now allows it for this case alone.
