# A code after the budget passes for a split number, and a large inventory is refused

Status: fixed

Rank 3. Found by the testing of the fixes for inventories. It is new with the fix of [split-number-with-decimals](split-number-with-decimals.md): commit 2488c30d reads each file as clear.

**How it showed.** The column after "Budget" has MAC addresses such as `001a.2b3c.4d51`, or asset tags such as `012-0341`. Each row is a question of its own, and no group is clear. So it is with `110/20 kV` after a budget of 9.
With 1,250 rows the file is refused, since it raises over 1,000 questions. `rows."fields" = "any"` does not cover these questions.

**Promise.** Identifiers and voltages are harmless, and one question covers a column however many rows have it.

**Cause.** `rows._split_numbers` now accepts any second field that begins with three digits, even where every row has both fields and the table's width.

**Script.** `journal/bugs/scripts/fleet3/codes_pass_for_split_numbers.py` at 3b2959cd.

**Fix.** Only decimals or words may follow the three digits.

**Test.** `test_a_code_after_a_budget_is_no_split_number`.
