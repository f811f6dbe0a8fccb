"""How a request's best cost fell during its search.

Each entry of an index says when it arrived, so an open request's history outlasts any restart, and shows only
what is still proven. It is stored when the request closes, and then loses the gains that no longer stand.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, groupby
from operator import itemgetter

from rbfoundry import api
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.atlas.preferences import chosen, rank_of
from rbfoundry.catalog.records import Indexed, RequestRecord
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.problem import ProblemId

MOST_GAINS = 50
"""Those are the first and the latest."""


def so_far(fronts: Fronts, record: RequestRecord) -> tuple[api.Gain, ...]:
    if not record.has_history or record.offers_job:
        return ()
    gains = [next(same) for _, same in groupby(_bests(fronts, record), _figures)]
    return (*gains[:1], *gains[1:][1 - MOST_GAINS :])


def shown(tables: Tables, fronts: Fronts, record: RequestRecord) -> tuple[api.Gain, ...]:
    if not record.closed:
        return so_far(fronts, record)
    if not (record.history and tables.meta.generation):
        return record.history
    if record.question.is_on_network:
        held = chain(*record.fronts.values(), (origin.plan for origin in record.origins.each if origin.plan))
        standing = set(
            map(_figures, _bests(fronts, record, max((entry.number for entry in held), default=0)))
        )
    else:
        standing = {(entry.cost, entry.time, 0) for entry in fronts.standing(record.question.problem().id)}
    return tuple(gain for gain in record.history if _figures(gain) in standing)


def _bests(fronts: Fronts, record: RequestRecord, newest: float = math.inf) -> Iterator[api.Gain]:
    """The figures that the answer would have had at each arrival, once every origin had something.

    Until something fits the budget, they are those of the cheapest.
    """
    question, alike = record.question, record.origins.by_problem()
    arrivals = sorted(
        (round(max(0.0, entry.arrival - origins[0].began.seconds), 1), name, number, entry)
        for name, origins in alike.items()
        for number, entry in enumerate(fronts.standing(name))
        if entry.number <= newest and question.in_time(*entry.costs[1:])
    )
    known = defaultdict[str, dict[int, Indexed]](dict)
    best, fitting = dict[str, tuple[tuple[int, ...], int, Indexed]](), dict[str, list[Indexed]]()
    for seconds, new in groupby(arrivals, itemgetter(0)):
        changed = set[ProblemId]()
        for _, name, number, entry in new:
            known[name][number], ranked = entry, (rank_of(question, entry.costs, entry.lines), number, entry)
            best[name] = min(best.get(name, ranked), ranked)
            if best[name] is ranked or question.installed:
                changed.add(name)
        for name in changed:
            if question.installed:
                rivals = [entry for _, entry in sorted(known[name].items())]
                fitting[name] = [
                    plan for one in alike[name] if (plan := chosen(question, rivals, one.installed))
                ]
            else:
                fitting[name] = [best[name][2]] * len(alike[name]) * question.admits(*best[name][2].costs)
        if changed and len(best) == len(alike):
            served = [*chain(*fitting.values())] or [best[name][2] for name in alike for _ in alike[name]]
            cost = round(sum(entry.cost for entry in served) / len(served), 1)
            unserved = len(record.origins.each) - len(served)
            yield api.Gain(seconds, cost, max(entry.time for entry in served), unserved)


def _figures(gain: api.Gain) -> tuple[float, int, int]:
    return gain.cost, gain.time, gain.unserved
