# A nearly full disk disputed sound protocols

Status: fixed

Rank 1. Found by the testing of requests.

**How it showed.** Live runs were `violated` for 5 of 10 proven protocols.

**Cause.** A node ignored a short write to its log, and the audit took the gap for missing deliveries. Reading the rest of the run found two more ways
to accuse on partial evidence: a correct node's log that a power loss had cut, and a run that was cut short between its first audit and the timeouts
that would have mended what was lacking.

**Fix.** A log is written whole, or the node stops and says why over its control socket, which needs no disk. A log counts only if its node answers
afterwards. What is lacking stands only once the timeouts have passed.

**Test.** The first three tests of `tests/live/test_false_alarms.py`. The script (`journal/bugs/scripts/jobs/full_disk_disputes_sound_protocol.py` at 3b2959cd) shows it on 0.4.0, but only on a machine with cores to spare.

**Cost.** One more round trip to each correct node at each audit. Disputes that are already saved stay.
