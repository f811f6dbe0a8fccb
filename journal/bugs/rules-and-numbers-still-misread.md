# A row of dashes parts no groups, and some split budgets still pass

Status: fixed

Rank 1. Found by the testing of the fixes for inventories (`journal/bugs/scripts/wills/inventory_rules_and_numbers.py` at 3b2959cd).

**How it showed.** Seven and five controllers of one name, with `---,---,---,---` between them, are a clear group of 12. An empty row there is a question.
An unquoted `1,200` is a clear budget of 1 with 200 steps, if two of three rows fill the next column, or if it is written `<=1,200`.

**Promise.** Nothing in an inventory is passed over.

**Cause.** `Table._rows_above_gaps` takes a rule for an ordinary row. `_split_numbers` needs bare digits, and counts split numbers themselves as filling the next column.

**Fix.** Any row that is no entry widens a gap. A pair that is implausible as two values is a question in any column, with any words around it.

**Test.** `test_a_row_of_dashes_parts_a_group_as_an_empty_one_does` and the next.
