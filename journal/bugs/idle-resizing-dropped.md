# Idle workers drop a resized text whose proof needs shards

Status: open

Rank 2. Found by a reading of the project's own records.

**How it showed.** If no request waits when a resized text passes 4 million states or 512 MiB, it is dropped. A later request for that size is answered dearer, or `none-found`,
unless its own search finds the text.

**Cause.** The resizing counts as tried, and the ledger does not record that its proof was left undecided.

**Fix.** None was built. The cell's record would have to keep undecided resizings apart, so that a request tries them again.

**Tests.**

- `test_a_resized_text_that_needs_shards_is_served_though_idle_workers_met_it_first` in [test_open_limits.py](../../tests/coordinator/test_open_limits.py), expected to fail
