"""How a request's best cost fell during its search.

Each entry of an index says when it arrived, so an open request's history outlasts any restart, and shows only
what is still proven. It is stored when the request closes.
"""

from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

from rbfoundry import api
from rbfoundry.catalog import plans
from rbfoundry.catalog.fronts import Fronts
from rbfoundry.catalog.preferences import rank_of
from rbfoundry.catalog.records import Origins, RequestRecord
from rbfoundry.catalog.tables import Tables

MOST_GAINS = 50
"""Those are the first and the latest."""


class _Entry(NamedTuple):
    """`began` is how long its problem had been searched before the request, and `weight` its origins."""

    arrival: float
    began: float
    fits: bool
    cost: int
    time: int
    lines: int
    problem: str = ""
    weight: int = 1

    @property
    def seconds(self) -> float:
        return round(max(0.0, self.arrival - self.began), 1)


def of_protocols(fronts: Fronts, record: RequestRecord) -> tuple[api.Gain, ...]:
    question, problem = record.question, record.question.problem()
    began = (record.searched - record.effort).seconds

    def entries() -> Iterator[_Entry]:
        for one in fronts.indexed(problem):
            if question.in_time(one.steps) and fronts.stands(one, problem):
                fits = question.admits(one.messages, one.steps)
                yield _Entry(one.arrival, began, fits, one.messages, one.steps, one.lines)

    return _gains(record, entries(), 1)


def of_plans(tables: Tables, record: RequestRecord, origins: Origins) -> tuple[api.Gain, ...]:
    limits = record.question.limits
    entries = (
        _Entry(
            one.arrival,
            alike[0].began.seconds,
            limits.admit(one.charges),
            *plans.rank(one.charges),
            one.lines,
            name,
            len(alike),
        )
        for name, alike in origins.by_problem().items()
        for one in plans.standing(tables, name)
        if limits._replace(budget=None).admit(one.charges)
    )
    return _gains(record, entries, len(origins.each))


def _gains(record: RequestRecord, entries: Iterator[_Entry], origins: int) -> tuple[api.Gain, ...]:
    """They begin once every origin has a protocol. Until one fits the budget, the cheapest is the best."""
    if not record.has_history or record.offers_job:
        return ()

    def rank(one: _Entry) -> tuple[int, ...]:
        return rank_of(record.question, one.fits, one.cost, one.time, one.lines)

    best, gains = dict[str, _Entry](), list[api.Gain]()
    for seconds, new in groupby(sorted(entries, key=lambda one: one.seconds), key=lambda one: one.seconds):
        for one in new:
            best[one.problem] = min(best.get(one.problem, one), one, key=rank)
        if sum(one.weight for one in best.values()) == origins:
            cost = round(sum(one.cost * one.weight for one in best.values()) / origins, 1)
            time = max(one.time for one in best.values())
            if not gains or (gains[-1].cost, gains[-1].time) != (cost, time):
                gains.append(api.Gain(seconds, cost, time))
    return (*gains[:1], *gains[1:][1 - MOST_GAINS :])
