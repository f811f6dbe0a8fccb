"""How long coordinators and workers wait for what, in seconds. The relations are checked on loading."""

# Leading
PULSE = 0.15
"""How often the active coordinator writes to the ledger, which is also how often it saves the effort."""
LOOK = 0.1
"""How often a standby reads the ledger."""
TAKEOVER = 0.5
BEACON, MISSED, CONFIRMED = 0.05, 0.15, 0.05
"""A beacon is missed after three periods. A fourth must pass, in case both coordinators stood still."""
QUICK_TAKEOVER, QUICK_FOR = 0.25, 1.0
"""When the beacon has just stopped, less silence in the ledger will do. If writes go on, it is only a cut."""
MISLED = 10.0
"""A beacon that was missed and came back shows an overloaded machine, and is not judged by for this long."""
WARY_TAKEOVER, WARY = 2.0, 30.0
"""One that has just lost the lead is slower to take it back, or two overloaded ones would take turns."""
STRANDED = 10.0
"""How long more workers may find only the standby than work for the active coordinator, before it leads."""
STALL = 1.0
"""A longer gap between two steps means that this process stood still, which is no fault of the workers."""

# Workers
SHORTEST_HOLD, HOLD, IDLE_HOLD = 0.1, 0.5, 0.8
"""How long a poll is held when there is no news: for a worker that searches, has a job, or is idle."""
POLLS_A_SECOND, LONGEST_HOLD = 1000, 2.0
"""On a large cluster, polls are held for longer, so that they take no more than a third of a core."""
POLL = 5.0
"""A worker gives up on a poll after this."""
LATE = 0.4
"""A worker polls again as soon as it is answered. After this, its search gets another as well."""
OVERDUE_POLL = 1.0
"""After this, or once a result has waited as long for the ledger, so do the jobs that requests wait for."""
SILENT = 4.0
"""After this, all of a worker's work goes to others. So does a job that has stood still for as long."""
LEASE = 10.0
"""After this, its lease is ended, and what it then sends does not count."""
STUCK = 30.0
"""A job that has stood still for this long on a worker that is in no trouble is started again."""
RENEW_RESERVATION, RESERVATION = 1.0, 2.5
"""How often the director of a sharded check asks for its hosts again, and how long they stay lent."""
ASK_AGAIN = RENEW_RESERVATION / 2
"""How often it asks while it has none."""
AWAY = 600.0
"""For this long, workers that have left are shown, and a check hopes for those that were drained."""
RECALL = 5.0
"""Once searches have been open for this long, sharded checks give back the hosts beyond half."""

# Requests
TIME_LIMIT, TIME_LIMIT_CPU = 1.0, 1.5
"""The least time for which a search runs before it gives out its protocols, and the least CPU time."""
TIGHT_TIME_LIMIT = 0.5
"""The same for a request whose budget the cheapest protocol only just meets."""
TIME_LIMIT_GROWTH = 10.0
"""A second is added to those for each 10% by which that is above the lower bound, or below the budget."""
LONG_TIME_LIMIT, CROWDED_TIME_LIMIT = 3.5, 2.0
"""The longest time limit on a cluster with workers to spare, and on one without."""
PATIENCE, PATIENCE_CPU, BARREN_CPU = 24.0, 20.0, 5.0
"""How long a search runs for a budget that nothing meets, and the least CPU time for that. The last is
enough if it has a protocol, and has gained nothing in the second half."""
TIMED_CPU = 0.25
"""The least CPU time that a `--time` of a second or more is given."""
YOUNG, YOUNG_CPU = 5.0, 240.0
"""After this much of both, it goes on only if the front has gained in the second half of its CPU time."""
NEAR_CPU = 750.0
"""The same CPU time for a budget that is nearly met."""
HEAD_START = 0.5
"""The best protocol so far is proved and run this long before a request's search ends."""
SAVE, SAVE_CPU = 1.0, 4.0
"""How often a search's best candidates are proved while nobody needs them yet. Plans also go by CPU time."""
BACKLOG_SAVE_CPU = 10.0
"""Under a backlog, so that most default searches have only their last plan proved."""
SLIGHT_GRACE, GAIN_GRACE = 1.0, 10.0
"""How much computing of a proof is awaited, where its end is not: for each 5% saved, and at most."""
SLOW_PROOF = 0.25
"""With workers to spare, the winner so far is run once a cheaper one's proof has been awaited this long."""
HELD, TOGETHER = 3.0, 0.25
"""The longest that a proof is put off for a closing request. Searches that end together hold back nothing."""
PLAN_TIME_LIMIT, STALLED_CPU, PLAN_NODES = 5.25, 60.0, 9
"""How long a request on a network is searched, and the least CPU time after which one origin's search may end
early. With fewer nodes, both go by their square."""
PLAN_CPU, MOST_PLAN_CPU, PLAN_CPU_NODES = 32.0, 8.0, 14
"""The factor in the CPU time that an origin's search is owed, and the most that one group earns it.
With fewer nodes, both go by their square."""
FLUSH = 0.4
"""Workers hold back a plan while they may yet improve it. They hand it over this soon after a search ends."""

# Work that nobody waits for
CALM = 1.0
"""It starts once nobody has waited for this long, so that it never slows a command that is about to exit."""
OVERDUE = 10.0
"""A live run that was promised starts after this even if there is no calm."""
POLISH = 0.3, 1.0, 8.0
"""The CPU time of each try at shortening a protocol. The first ones end within a request's time limit."""
FIRST_ROUND, FIRST_REST, LONGEST_REST = 30.0, 60.0, 86_400.0
"""Idle workers run a search until it has gone this long without a gain, and then leave it for a rest. Each
further round doubles the time without a gain, and is followed by four times the rest."""


def hold(least: float, workers: int) -> float:
    """For each of so many workers."""
    return max(least, min(workers / POLLS_A_SECOND, LONGEST_HOLD))


_RELATIONS = {
    "a standby misses two pulses before it takes over": 2 * PULSE + LOOK < TAKEOVER < WARY_TAKEOVER,
    "a stopped beacon is noticed before the quick takeover": MISSED + CONFIRMED <= QUICK_TAKEOVER < TAKEOVER,
    "a held poll is no silence": SHORTEST_HOLD <= HOLD <= IDLE_HOLD <= LONGEST_HOLD < SILENT - OVERDUE_POLL,
    "a search is doubled before a job, which costs more": LATE < OVERDUE_POLL,
    "a worker can try a second poll within its lease": SILENT < POLL < LEASE - LONGEST_HOLD,
    "a reservation outlasts one lost renewal": 2 * RENEW_RESERVATION < RESERVATION,
    "a search starts before its winner is run": HEAD_START
    <= TIGHT_TIME_LIMIT
    <= TIME_LIMIT
    <= CROWDED_TIME_LIMIT,
    "the winner so far is run while a slow proof is awaited": SLOW_PROOF + HEAD_START < SLIGHT_GRACE,
    "a request with a protocol waits less than one without": CROWDED_TIME_LIMIT
    < LONG_TIME_LIMIT
    < YOUNG
    < PATIENCE,
}
if broken := [relation for relation, holds in _RELATIONS.items() if not holds]:
    raise ValueError(f"the coordinator's times no longer ensure that {'; '.join(broken)}")
