# A name that was misspelt on several rows split its group

Status: fixed

Rank 1. Found by the review of known limits, on release 0.4.0.

**How it showed.** "Harbor" was noticed only next to "Harbour".

**Cause.** Only neighbours were compared, since comparing all pairs is quadratic.

**Fix.** Names are indexed by what is left when one letter is taken out. Two that meet there are a problem, unless their requirements, regions or controllers'
names tell them apart.

**Tests.**

- `test_a_name_that_is_misspelt_on_several_rows_far_away` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Costs and choices.** "Barton" and "Burton" with the same requirements need a size column. A slip in a first letter, or in a word of under five letters, is
found only as before. [Accounting for every row and column](../live/inventory-accounting.md) has the design and its cost.
