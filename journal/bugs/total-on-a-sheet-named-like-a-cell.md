# `--accept` leaves a total short if its sheet's name has a word like FY27

Status: fixed

Rank 1, and never released. Found by a new user's test of studies, which also read [the fix for subtotals](accept-outgrows-a-subtotal.md).

**How it showed.** `=SUM('Links (FY27)'!E2:E3)` gave 900 after a purchase had brought the rents to 1,600.

**Cause.** That fix rewrote every cell's name as a range, also inside a sheet's quoted name. The range then seemed to be another sheet's.

**Fix.** The rewriting passes over quoted names.

**Test.** `test_a_sheets_name_may_have_a_word_like_a_cells` in [test_saving.py](../../tests/study/test_saving.py).
