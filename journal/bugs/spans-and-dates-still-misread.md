# More merged cells and an unset date give a wrong group that is clear

Status: fixed

Rank 1. Found by the testing of the fixes for inventories. Commit 2488c30d has all five.

| How it showed | Cause |
|---|---|
| "Max steps" is merged over two groups, and another row says `no limit`. The second group loses its limit. With `none` it is a question | `reading._says_none` knows fewer words than the cells' readers. It also lacks `unlimited`, `any`, `zero`, `0.0`, `N-0` and `0 liars` |
| In a table with one row for each group, "Region" and "Decommissioned" are merged over two groups. The second stays in service | `read_statuses` looks only at `is_merged`, and not at the signs in `may_span` |
| In a merged table, an end date spans two groups. The second stays in service, also after `skip` for the first | `statuses._spanning` stops at the group's last row |
| An unsure end date, `28/06/20`, spans a group of five. After `skip` for that date, a group of four is left | A span is noticed only if the cell above is `out` by itself |
| `future."Install date" = "skip"` drops an `Active` controller whose date is `9999-12-31` | `cells._NEVER` has the last day of the year 99, but not that of 9999, so the date is surely ahead |

**Promise.** Merged cells apply to each row that they span, also after saving as CSV. A blank is a question where the column says "none" in another way, and `skip` under `future` drops no date that may be unset.

**Script.** `journal/bugs/scripts/fleet3/spans_and_dates_still_misread.py` at 3b2959cd.

**Fix.** The cells' own readers say what means "none". An end may span every blank row that follows a row which it has ended, so each next group is asked about until one is counted. The last day of 9999 may be unset.

**Test.** `tests/fleet/inventory/test_spans_and_dates.py`.
