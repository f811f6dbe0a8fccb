# One command on an idle cluster searches for many times its `--time`

Status: kept, as the cost of a fix

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** `fleet --time 10` with 20 sizes whose budgets were too tight took 211 s on two workers, where 0.6.0 took 18 s. A lone `search --time 8` on a network of 16 distinct origins took 52 s on three.

**Promise.** [A fleet's groups](../../docs/fleet.md) "are searched for 48 s in all, or for `--time`". The help of `search --time` says "Search this long".

**Cause.** [The fix for backlogs](backlog-uses-up-time.md) owes 0.8 T CPU-seconds to each problem that has no answer. `fleet` gives its whole time to every size at once, and a request on a network has a problem for each distinct origin. So one command makes its own backlog, of 0.8 T times problems over workers.

**Why it stays.** Ending on time would say `none-found` after a tenth of the search. The manual and the changelog now give the cost, and the script still shows it.

**Script.** `journal/bugs/scripts/answers/fleet_overruns_its_time.py`.
