# A burst of requests could cost a healthy leader its place

Status: fixed

Rank 3. Found by the testing of release 0.8.0 at full size.

**How it showed.** The lead changed 7 s into a burst of 49,000 requests, on a machine that was losing two of its four cores to other guests. It also changed in one of three such bursts on one crowded machine, when turns had already been cut to 10 ms. No log said why, so the causes below were found by reading.

**Cause.** A turn applied 24 KiB of log, which can hold many compressed parts of a batch, and heartbeats wait for ticks. A leader also counted all the time that it lost during a long tick as slowness. With half a core and ticks of 0.6 s, it thus looked slow enough to hand over.

**Fix.** A turn applies entries for 10 ms, and one runs in each pass of the loop. A leader that has sent nothing for 0.2 s sends a heartbeat whatever its ticks say. Lost time counts in proportion to the work of its tick. A leader logs why it gives up, and each tick of over 0.4 s. The lead did not change in five later bursts on one machine, nor in one on 504 workers.

**Test.** `test_a_busy_leader_with_half_a_core_is_not_taken_for_a_slow_one` in [test_turns.py](../../tests/ledger/commands/test_turns.py), `test_costly_commands_enter_few_at_a_time_though_another_roles_were_cheap` in [test_lanes.py](../../tests/ledger/commands/test_lanes.py), and `test_a_leader_says_why_it_gives_up` in [test_overload.py](../../tests/ledger/commands/test_overload.py).
