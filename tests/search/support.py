"""Builds goals and gathers harvests for the search's tests."""

from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal, Harvest

CROSSED_RELAYS = """protocol crossed
role v = 1
role w = 1
role x = 1
role y = 1
role z = 1
on broadcast: send A to others, deliver
at v+w on A from origin: send A to others
at x on A from 2 of origin+v: relay B to others
at x on B from y: send B to others
at y on A from 2 of origin+w: relay B to others
at y on B from x: send B to others
at z on B from 2 of x+y: relay A to others
at others on A from 2 of v+w+z: deliver
"""
"""Right for six nodes and a liar, but only as a relay takes an empty lock: x and y never both send twice."""


def goal_for(n, faults, budget, max_steps=None):
    return Goal(n, tuple(Model.parse(n, fault) for fault in faults.split()), budget, max_steps)


def gather(searcher, enough, generations=20_000):
    """Everything harvested until `enough` holds. The bound is on work, so a slow machine changes nothing."""
    total = Harvest()
    for _ in range(generations):
        harvest = searcher.run(0)
        total.checked += harvest.checked
        total.found += harvest.found
        total.oversized += harvest.oversized
        total.notes += harvest.notes
        total.screened += harvest.screened
        if enough(total):
            break
    return total


def first_found(searcher, generations=20_000):
    found = gather(searcher, lambda total: total.found, generations).found
    assert found, f"nothing found in {generations} generations"
    return found[0]
