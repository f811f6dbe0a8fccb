# Merged cells that are saved as CSV still lose liars, limits and retirements

Status: fixed

Rank 1. Found by the testing of inventories (`journal/bugs/scripts/upgrades/merged_cells_lost_in_csv.py` at 3b2959cd).

**How it showed.** Each workbook is read rightly. Saved as CSV, it gives another group that is clear, with no question:

| Merged | The workbook | The CSV file |
|---|---|---|
| "Max liars" and "Region" over two groups, with one row for each group | `byzantine:2 or crash:3` | `crash:3` |
| "Uniform" and "Max steps" in such a table, whose other rows say "no" and "none" | `crash:2,uniform` in 3 steps | `crash:2` with no limit |
| "Decommissioned" over the eight rows of a group, as are its name, kind and budget | No such group | A group of seven |

**Promise.** "Merged cells, also after saving as CSV" apply to each row that they span, and `blank."TITLE"` is asked where one may have spanned groups. A file as users really save it gives the same result as a clean one, or a message.

**Cause.** `Values._merged` asks only if `table.is_merged`, which `rows._Shape` sets only where rows of controllers leave the group blank. A table with one row for each group never has it, even beside a merged region.
`statuses._status` takes a blank end date as `silent`, also below a date on a group's first row in a table that is merged. A blank under "Status" is asked about there.

**Fix.** A blank requirement below a value is a question if the file has merged regions, or if the column says "none" in another way. A blank below an end date on a merged group's first row is a question for that group.
A CSV file with neither sign has the same bytes as one whose blanks mean "none", and is read as that.

**Test.** `tests/fleet/inventory/test_spans_and_dates.py`.
