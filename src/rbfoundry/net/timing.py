"""How long coordinators and workers wait for each other, in seconds. The relations are checked on loading."""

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
}
if broken := [relation for relation, holds in _RELATIONS.items() if not holds]:
    raise ValueError(f"the coordinator's times no longer ensure that {'; '.join(broken)}")
