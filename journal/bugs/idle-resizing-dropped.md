# Idle workers dropped a resized text whose proof needs shards

Status: fixed

Rank 2. Found by a reading of the project's own records.

**How it showed.** If no request waited when a resized text passed 4 million states or 512 MiB, it was dropped. A later request for that size was answered dearer, or `none-found`,
unless its own search found the text.

**Cause.** The resizing counted as tried, though its proof was left undecided.

**Fix.** It stays untried, so the ledger closes no request of that size before it has been tried again. Only the coordinator's memory keeps idle workers from repeating it,
so the ledger's format is unchanged.

**Cost.** The first request of that size repeats the resizing and its proof.

**Test.** `test_a_resized_text_that_needs_shards_is_served_though_idle_workers_met_it_first` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py).
