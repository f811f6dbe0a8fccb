# A lone group on a network is `unfinished` on two idle workers

Status: fixed

Rank 4. Found by the testing of the fixes for a fleet's outcomes.

**How it showed.** One group on `triangle-9.toml` with a budget of 3 messages had 11.5 CPU-seconds in `--time 6`. It is `unfinished`: "The time was up before its search had had its share of a core ... ask for this group alone". It was alone.

**Promise.** [A group](../../docs/fleet.md) "for which nothing fits is `none-found` if its search had most of a core for that time".

**Cause.** `_lack` in `fleet/solve.py` wants most of a core for each distinct origin, which the manual does not say.

**Script.** `journal/bugs/scripts/places2/lone_network_group_unfinished.py` at 3b2959cd.

**Tried and undone.** Asking for no more cores than the cluster has workers made [paused workers change an answer](paused-workers-give-none-found.md). `unfinished` is true of such a search, so the manual and the reason now state the rule, and the script still shows `unfinished`.

**Fix.** A group whose search had at least a core is no longer cut short, and is asked for again until each kind of origin has had its CPU time. So fewer cores cost time, and no answer.
Asking for only one core was tried first, and would have brought back the bug with paused workers.

**Test.** `tests/fleet/answers/test_lone_group.py` and `tests/fleet/answers/test_on_time.py`.
