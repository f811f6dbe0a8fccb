# A killed node of a live run made its worker log a traceback

**Found by** the cluster's recorder under aimed faults, with seed 484015.

**How it showed.** The judge met a traceback in a worker's log, twice. Every winner was still confirmed.

**Cause.** The worker logged every job that it handed back as an exception, and an unfinished run is handed back.

**Fix.** Since 85117396, which is in 0.6.0, only a job that crashed is logged with a traceback.

**Test.** `test_a_resizing_that_failed_is_not_taken_as_tried` in tests/worker/test_proving.py covers the handler that all jobs share.

**Cost.** None.
