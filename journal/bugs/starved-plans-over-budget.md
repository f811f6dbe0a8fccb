# A starved group on a network is `none-found` for its budget

Status: fixed

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** Six groups on networks, each with a budget of messages, went through `fleet --time 3` on two workers. Five or six were `none-found`, after 0.3 to 1.7 CPU-seconds each:
"The cheapest plans take up to 168 messages, and the budget is 90." Asked for one at a time, five of the six are `found`.

**Promise.** [A group](../../docs/fleet.md) "for which nothing fits is `none-found` if its search had most of a core for that time, and `unfinished` otherwise. Each such search gets at least half a CPU-second".

**Cause.** The cluster is not told such a group's budget, so its request has an answer and ends by the clock. `fleet/solve.py` applies `_was_starved` only to groups without a network.
[The fix for tight twins](fleet-overruns-its-time.md) left this case out.

**Script.** `journal/bugs/scripts/searches/starved_plans_over_budget.py` at 3b2959cd.

**Fix.** The same rule holds on a network, for each distinct origin whose plan is not optimal.

**Test.** In tests/fleet/answers/test_on_time.py.
