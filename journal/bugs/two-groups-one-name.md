# Two groups with one name were merged

Status: fixed

Rank 1. Found by the testing of inventories, on release 0.4.0.

**How it showed.** "Ring A" in two substations was one group of 14 if the file also had regions or another order. Two substations of three controllers each were
always merged.

**Cause.** Only one column of places was tested, by adjacent row numbers, and a substation needed four controllers.

**Fix.** Controllers are counted by place, in every such column. Two substations are a problem if each could survive the group's faults, unless a quarter of the
fleet's groups plainly span substations, or a size is given.

**Tests.**

- `test_one_name_in_two_places_whatever_the_order` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_group_that_plainly_spans_places` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** A group that really is three and three under one crash needs `--column region=none`. In a fleet whose groups often span substations, two
groups of under four each can still be merged, with a note. [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
