# Of two columns for one role, one is dropped for a word in its brackets

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** A column that is not read, and asks for something else than was read, gives the group a problem.

**How it shows.** `Faults (draft)` is 1 and `Faults (confirmed)` is 2: the group is read as `byzantine:1`, with no problem. The same goes for `Size (draft)` beside
`Size (confirmed)`, `Budget (2026)` beside `Budget (FY 2027)`, and `Budget` beside `Budget (corrected)`. Release 0.4.0 refuses these files as ambiguous.
In both versions, a `Budget` that spans the lower titles 2026 and 2027 is read as the first.

**Cause.** `ranks` in `fleet/titles.py` takes the role from a title whose brackets hold one or two words outside `_PLAIN_WORD`, so the rival wins alone. `concern`
applies the same `_is_plain`, so the dropped column cannot object. For the years, `_continues` in `fleet/columns.py` takes no row with numbers for lower titles.

**Fix.** A remark in brackets now leaves a title's role alone unless it names a unit, a rate, money or the past. Those are closed classes, where harmless remarks are not.
Two such columns are read if they agree and refused if not, and a title with no remark wins over one with, which then objects. Years count as lower titles.

**Test.** [test_demands.py](../../tests/fleet/inventory/test_corpus.py): `test_two_columns_for_one_role_must_agree`.

**Script.** [rival_column_in_brackets.py](../../tests/fleet/inventory/test_corpus.py). Control: both columns agree.
