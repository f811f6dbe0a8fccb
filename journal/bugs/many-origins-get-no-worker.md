# An engineer with a few requests on networks gets no worker while another keeps asking

Status: fixed

Rank 2. Found by the testing of the cluster and its clients, where one engineer's requests waited 130 s with no worker. It takes no fault.

**How it showed.** On two workers, one engineer keeps six `--time 0.5` requests open. Another sends three default requests on networks of 12 unlike origins. After 150 s the first has had 242 CPU-seconds and the second 0.0.
All three are still `queued`. With a single such request the split is 64 to 5 after 45 s. With one origin each, all three are answered.

**Promise.** Each engineer has one share of the workers, however many requests they have open, and it falls only once their searches have had CPU time (docs/internals/cluster.md).

**Cause.** `_Engineer.price` in coordinator/shares.py counts each origin that waits in line as having had `LINE_SECONDS`. So 36 origins that have had nothing cost 81, against at most a few times 3 or 9 for the other's workers.
`recent` forgets in four seconds, so waiting earns nothing, and a share of less than one worker becomes none. By reading, the same holds for more workers with more origins, as in a fleet, and for that engineer's requests without a network.

**Script.** `journal/bugs/scripts/clients/many_origins_get_no_worker.py` at 3b2959cd.

**Fix.** An engineer who has had no worker for 10 s has the full weight for one worker during the next 10 s, also if a job takes it for a moment. Counting only real CPU time would just have put the starving off.

**Test.** `tests/coordinator/sharing/test_small_shares.py`.
