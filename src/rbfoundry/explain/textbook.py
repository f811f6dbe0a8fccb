"""What the published protocols cost, for comparison only. The search must never import this."""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import product
from statistics import fmean
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.core.network import Link
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges

_BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from {} of all: send READY to all
on READY from {} of all: send READY to all
on READY from {} of all: deliver
"""


class Textbook(NamedTuple):
    name: str
    messages: int
    steps: int


class Costs(NamedTuple):
    """A line in a comparison: the mean price and the worst delay over the origins, or messages and steps."""

    name: str
    price: float | None = None
    delay: int | None = None
    note: str = ""


def textbook(models: Sequence[Model]) -> list[Textbook]:
    """The published protocols that hold under all of `models`, cheapest first."""
    n = models[0].n
    liars = max(model.liars for model in models)
    f = max(model.f for model in models)
    uniform = any(model.uniform and model.crashes for model in models)
    fitting = [
        (not liars and not uniform, Textbook("Flooding", (n - 1) ** 2, 1)),
        (not liars and n > 2 * f, Textbook("Majority-ack", n * (n - 1), 2)),
        (liars and not uniform and n >= 5 * f - 1, Textbook("Abraham-Ren-Xiang", (n - 1) ** 2, 2)),
        (liars and n > 5 * f, Textbook("Imbs-Raynal", n * n - 1, 2)),
        # With crashes, its thresholds are (n+liars)/2+1 echoes, and liars+1 and liars+f+1 readies.
        (liars and n > liars + 2 * f, Textbook("Bracha", (n - 1) * (2 * n + 1), 3)),
    ]
    return [protocol for fits, protocol in fitting if fits and n > 1]


@lru_cache(maxsize=256)
def bracha_on(problem: Problem) -> Costs:
    """For as many faulty nodes as any placement has. Nodes with no link talk along their cheapest route."""
    n, adversary, given = problem.n, problem.adversary, problem.network.links
    liars, f = (max(map(int.bit_count, sets)) for sets in (adversary.liar_sets, adversary.faulty_sets))
    routes = [list(row) for row in given]
    for via, one, other in product(range(n), repeat=3):
        if not given[one][other] and (first := routes[one][via]) and (second := routes[via][other]):
            way = Link(first.price + second.price, first.delay + second.delay)
            routes[one][other] = min(routes[one][other] or way, way)
    if n <= liars + 2 * f or not all(map(all, routes)):
        return Costs("Bracha's", note=f"it needs {liars + 2 * f + 1} connected controllers for these faults")
    routed = replace(problem.network, links=tuple(map(tuple, routes)))
    text = _BRACHA.format((n + liars) // 2 + 1, liars + 1, liars + f + 1)
    charged = [
        charges(parse(text, one.adversary), one.adversary, routed.ranked(one.ranks))
        for one in problem.origins()
    ]
    delays = [one.delay for one in charged if one.delay is not None]
    is_direct = all(map(all, given)) and not adversary.cuts_links
    note = "" if is_direct else "only if every two controllers have a link or route that never fails"
    return Costs(
        "Bracha's", fmean(one.price for one in charged), max(delays) if delays[n - 1 :] else None, note
    )
