# A row that only a colour or conditional formatting retired was counted

Status: fixed

Rank 1. Found by the review of known limits, on release 0.4.0.

**How it showed.** It was a stated limit: only grey had a meaning.

**Cause.** Other colours and the rules were not read.

**Fix.** Red, any colour in a sheet with a legend, and a rule that may grey, redden or strike out the controller give a problem. `--meaning` settles it.

**Tests.**

- `test_a_colour_that_may_mean_retired` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)
- `test_conditional_formatting` in [test_workbooks.py](../../tests/fleet/inventory/test_workbooks.py)

**Costs and choices.** Another colour with no legend is still decoration, since people highlight rows for many reasons. [Accounting for every row and
column](../live/inventory-accounting.md) has the design and its cost.
