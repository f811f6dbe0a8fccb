# The cancel of a live run that a request waits for reports success, and the run goes on

Status: fixed

Rank 3. Found by the testing of the cluster.

**How it showed.** In the script (`journal/bugs/scripts/cluster/awaited_run_is_cancelled.py` at 3b2959cd), the run that follows a `--time 0` answer is listed as a task. A default request without a network then begins to wait for it.
An operator's cancel of the task gets 200 with `cancelled: true`, and the run is confirmed all the same.

**The promise.** Such a cancel is [refused with a 409](../../docs/api.md#tasks) that names the request.

**Cause.** `_cancel_background` in `catalog/tasks.py` looks for waiting requests by a problem's id, or by a `PlansLiveJob`. A `LiveJob` matches neither.

**Fix.** The cancel is refused if the run is of an open request's winner, unless that request still has a `--time` to search for.

**Test.** `test_the_live_run_of_a_protocol_is_not_cancelled_while_a_request_waits_for_it` in tests/coordinator/faults/test_audits_and_cancels.py.
