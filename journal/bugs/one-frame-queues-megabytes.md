# One frame of requests queues up to 64 MiB

Status: fixed

Found by an independent reading of the rules, and shown in the simulator.

**How it showed.** Each of 4,096 requests for a bundle was answered in memory.

**Cause.** The bound on a link's queue was checked only in the next tick.

**Fix.** A link that is over its bound is not read any further.

**Test.** `one_frame_of_requests_queues_a_bounded_answer` in `testbed/streams/cases/withholding.py`, with its mutant.
