# Two controllers in one cell counted as one

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** `RTU-A/RTU-B`, `RTU6 & IED7` and names on two lines were one controller.

**Cause.** Only names with one stem and a number were split.

**Fix.** Names of one stem are split. A separator that most of the group's names have, or that only adds a place, is part of the name. Any other is a problem.

**Tests.**

- `test_names_that_are_counted` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_cell_that_may_be_more_or_less_than_one_controller` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_separator_that_every_name_has_is_part_of_it` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
