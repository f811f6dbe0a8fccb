# A status under another title was not read

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** Controllers that were `In stock` under `Install status`, or `No` under `Commissioned`, were counted.

**Cause.** Few titles were known for a status.

**Fix.** A column is also a status if its cells say that devices are in service. A blank among ticks, or a date that is still to come, is a problem.

**Tests.**

- `test_a_status_under_another_title` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_what_is_no_status_of_the_controller` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** Taking every title that ends in "status" or "state" was rejected: warranties, links and Ohio have those too. [Accounting for every row
and column](../live/inventory-accounting.md) has the design and its cost.
