"""The gains that a request kept as it closed, in formats 6 and 7."""

from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter

from rbfoundry import api
from rbfoundry.upgrade.earlier import plans
from rbfoundry.upgrade.earlier.protocols import Fronts
from rbfoundry.upgrade.earlier.rows import (
    Indexed,
    IndexedPlan,
    Origins,
    RequestRecord,
    Tables,
)

MOST_GAINS = 50


def of_protocols(fronts: Fronts, record: RequestRecord) -> tuple[api.Gain, ...]:
    question, problem = record.question, record.question.problem()
    began = (record.searched - record.effort).seconds

    def rank(one: Indexed) -> tuple[int, ...]:
        return rank_of(question, question.admits(one.messages, one.steps), one.messages, one.steps, one.lines)

    def arrival(one: Indexed) -> float:
        return _since(began, one.arrival)

    def bests() -> Iterator[api.Gain]:
        in_time = (one for one in fronts.indexed(problem) if question.in_time(one.steps))
        entries = sorted((one for one in in_time if fronts.stands(one, problem)), key=arrival)
        best: list[Indexed] = []
        for seconds, new in groupby(entries, arrival):
            best = [min([*best, *new], key=rank)]
            yield api.Gain(seconds, float(best[0].messages), best[0].steps)

    return _gains(record, bests())


def of_plans(tables: Tables, record: RequestRecord, origins: Origins) -> tuple[api.Gain, ...]:
    return _gains(record, _best_plans(tables, record.question, origins, tables.format))


def _best_plans(tables: Tables, question: api.Question, origins: Origins, format: int) -> Iterator[api.Gain]:
    """The figures that the answer would have had at each arrival, once every origin had some plan.

    Until one fits the budget they are those of the cheapest. Log entries from before format 7 must come out
    as they did, so they count each origin's best plan, whatever is installed or over the budget.
    """
    limits, alike = question.limits, origins.by_problem()

    def rank(one: IndexedPlan) -> tuple[int, ...]:
        return rank_of(question, limits.admit(one.charges), *plans.rank(one.charges), one.lines)

    entries = {
        name: [
            (_since(alike[name][0].began.seconds, one.arrival), one)
            for one in plans.standing(tables, name)
            if limits._replace(budget=None).admit(one.charges)
        ]
        for name in alike
    }
    arrivals = sorted({(seconds, name) for name in alike for seconds, _ in entries[name]})
    best, chosen = dict[str, IndexedPlan](), dict[str, IndexedPlan | None]()
    for seconds, new in groupby(arrivals, itemgetter(0)):
        for _, name in new:
            known = [one for at, one in entries[name] if at <= seconds]
            best |= dict.fromkeys((origin.name for origin in alike[name]), min(known, key=rank))
            if format >= 7:
                chosen |= {origin.name: plans.chosen(known, question, origin) for origin in alike[name]}
        if len(best) == len(origins.each):
            served = list(filter(None, chosen.values())) or list(best.values())
            prices, delays = zip(*(plans.rank(one.charges) for one in served), strict=True)
            yield api.Gain(seconds, round(sum(prices) / len(served), 1), max(delays), len(best) - len(served))


def _since(began: float, arrival: float) -> float:
    """Both are seconds for which the problem had been searched."""
    return round(max(0.0, arrival - began), 1)


def _figures(gain: api.Gain) -> tuple[float, int, int]:
    return gain.cost, gain.time, gain.unserved


def _gains(record: RequestRecord, bests: Iterator[api.Gain]) -> tuple[api.Gain, ...]:
    if not record.has_history or record.offers_job:
        return ()
    gains = [next(same) for _, same in groupby(bests, _figures)]
    return (*gains[:1], *gains[1:][1 - MOST_GAINS :])


def rank_of(question: api.Question, fits: bool, cost: int, time: int, lines: int) -> tuple[int, ...]:
    """The least is the best. Of those that do not fit the limits, that is the cheapest."""
    return (0, *question.rank(cost, time, lines)) if fits else (1, cost, time)
