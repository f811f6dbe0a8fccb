# One command on an idle cluster searches for many times its `--time`

Status: fixed for `fleet`. A lone `search` on a network still takes its time for each origin

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** `fleet --time 10` with 20 sizes whose budgets were too tight took 211 s on two workers, where 0.6.0 took 18 s. A lone `search --time 8` on a network of 16 distinct origins took 52 s on three.

**Promise.** [A fleet's groups](../../docs/fleet.md) "are searched for 48 s in all, or for `--time`". The help of `search --time` says "Search this long".

**Cause.** [The fix for backlogs](backlog-uses-up-time.md) owes 0.8 T CPU-seconds to each problem that has no answer. `fleet` gives its whole time to every size at once, and a request on a network has a problem for each distinct origin. So one command makes its own backlog, of 0.8 T times problems over workers.

**Fix.** `fleet` cuts a request short that still lacks an answer after 1.25 T on the cluster's clock, once each origin has had half a CPU-second. It first sends the same question with no time to search,
which keeps the finds and waits for their proofs and the live run. A group with nothing is then `unfinished`. So is one with a tight budget whose looser twin was met, and so ended by the clock: that group had been `none-found` after a quarter of a CPU-second.
The 20 sizes now take 23 s, against 16 s for 0.6.0 beside them. Four networks, three of them hopeless, take 10 s with `--time 6`.

**What stays.** A request's outcome is `found`, `impossible` or `none-found`, and programs rely on those three. So `search` keeps the rule, and Ctrl-C ends it.

**Tests.** tests/fleet/answers/test_on_time.py.

**Cost.** A group's outcome can be `unfinished`, with exit code 20 as before. `requests` lists the ones that were cut short as cancelled.

**Script.** `journal/bugs/scripts/answers/fleet_overruns_its_time.py` at 3b2959cd.
