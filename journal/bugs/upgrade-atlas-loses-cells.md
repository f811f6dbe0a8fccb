# After an upgrade the atlas lacked cells, and counted no earlier request

Status: fixed

Rank 3. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** Cells that had been asked for and had no protocol were missing.

**Cause.** Up to format 3 those counts were not kept.

**Fix.** The conversion counts them, 500 requests at a time.

**Tests.**

- `test_the_atlas_counts_earlier_requests_with_later_ones` in [test_conversion.py](../../tests/catalog/test_older_rows.py)
