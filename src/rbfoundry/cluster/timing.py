"""The times on which coordinators and workers must agree, in seconds."""

SHORTEST_HOLD, HOLD, IDLE_HOLD = 0.1, 0.5, 0.8
"""How long a poll is held when there is no news: for a worker that searches, has a job, or is idle."""
POLLS_A_SECOND, LONGEST_HOLD = 1000, 2.0
"""On a large cluster, polls are held for longer, so that they take no more than a third of a core."""
POLL = 5.0
"""A worker gives up on a poll after this."""
OVERDUE_POLL = 1.0
"""A job that a request waits for gets a second worker once its poll, or its saving, is this late."""
SILENT = 4.0
"""A worker that is silent for this long loses all its work to others. So does a job that has stood still."""
STUCK = 30.0
"""A job that has stood still for this long on a worker that is in no trouble is started again."""
RENEW_RESERVATION, RESERVATION = 1.0, 2.5
"""How often the director of a sharded check asks for its hosts again, and how long they stay lent."""
ASK_AGAIN = RENEW_RESERVATION / 2
"""How often it asks while it has none."""


def quiet_hold(least: float, workers: int) -> float:
    """For one that no single request waits for. A fleet needs the rest of the coordinator's core."""
    return hold(least, 4 * workers)


def hold(least: float, workers: int) -> float:
    """For each of so many workers."""
    return max(least, min(workers / POLLS_A_SECOND, LONGEST_HOLD))
