# Controllers that were added at the end blocked their groups

Status: fixed

Rank 2. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Once two additions joined one group, the others were called misfiled.

**Cause.** Additions were taken off the end only while each stood alone.

**Fix.** The additions are all the last blocks that return to an earlier group, and new groups among them.

**Tests.**

- `test_controllers_that_were_added_at_the_end` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
