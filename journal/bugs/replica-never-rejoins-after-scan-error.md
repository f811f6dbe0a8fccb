# A replica that met a corrupt block in a scan never rejoined

Status: fixed

Rank 1. Found by the testing of the processes' use of the system, on release 0.4.0.

**How it showed.** A bit flipped in the leader's table, and a listing read it. The replica set its disk aside, and then stayed in `disk fault` with a
lock error.

**Cause.** The error's traceback kept a RocksDB cursor alive, which kept the database open and its path locked.

**Fix.** A scan drops its cursor however it ends, and closing a table closes the scans that are still open.

**Tests.**

- `test_a_table_opens_again_while_the_error_that_closed_it_is_alive` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
