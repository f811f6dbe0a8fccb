# A task reads the atlas's protocols once for each origin

Status: open

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** After 263 protocols of its size had been stored, a request on a network cost the replicas 155 ms in place of 51 ms. Such replies are now compressed, but are made as before.

**Cause.** `catalog.atlas.starts.group` lists every protocol of that size, with its text, for each origin that is priced.

**A fix, not built.** Return digests once for a task, and let workers keep the texts.

**Test.** `test_a_task_reads_a_protocol_of_the_atlas_once` in [test_open_under_load.py](../../tests/coordinator/faults/test_open_under_load.py) is expected to fail.
