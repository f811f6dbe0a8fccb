# After three rounds of `down` and `up`, `status` warned of restarts

Status: fixed

Rank 3. Found by the testing of the operator's tools. No release had it.

**How it showed.** All five replicas were said to have restarted three times. `journal/bugs/scripts/operator4/down_counts_as_crash.py` at 3b2959cd shows it.

**Cause.** A replica [forgets its starts](restarts-not-counted.md) when it is asked to stop, and a local cluster kills its roles.

**Fix.** The supervisor notes the stop in each replica's folder, once they have ended.

**Test.** `test_a_cluster_that_is_stopped_on_purpose_counts_no_restart` in [test_start_and_stop.py](../../tests/launch/test_start_and_stop.py).
