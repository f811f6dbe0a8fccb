# A footnote mark after a number is read as one more digit

Status: fixed

Rank 2. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A cell that does not settle its value gives the group a problem. Nothing is guessed.

**How it showed.** A budget of "90¹" is read as 901, a limit of "3¹" steps as 31, and the kind "Crash¹" as `crash:1`. There is no problem and no note on
that row, so a protocol beyond the real limits counts as found.

**Cause.** `fold` in `fleet/sheets.py` uses NFKC, which turns raised digits into plain ones before `whole_number` and `failure_kind` in `fleet/cells.py` read the cell.

**Fix.** Raised digits stay raised, so such a cell is a problem. In a title they are ignored.

**Tests.**

- `test_a_footnote_mark_is_no_digit` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_budget_that_is_not_what_its_digits_say` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/footnote_read_as_digit.py` at 3b2959cd. Control: the same cells without the mark.
