# `--accept` leaves a new row out of a total in a rare form

Status: fixed

Rank 1. Found by a second new user's test of studies.

**How it showed.** `=SUM('Links Süd'!E2:E3)` stayed at 900 after a purchase, in a file that spells the ü as `&#252;`. So did totals over several sheets (`Links:More!E2:E3`), `Links!E2:Links!E3`, an `OFFSET`, a summary with a line for each link, and a typed figure.

**Cause.** Every character reference was masked while a part was edited, though only white space needs that. And the guard reads ranges and cells, but does not evaluate formulas.

**Fix.** Only references to white space are masked. A new row is left to the user beside a formula whose rows cannot be read off: one that spans sheets, or that names the sheet and computes its range. Whole rows count as a range. A typed figure, or a summary with a line for each link, is no formula over the table, and stays the user's to extend.

**Tests.** `test_a_total_may_spell_its_sheet_with_character_references` in [test_saving.py](../../tests/study/test_saving.py). The one after it has the other forms.
