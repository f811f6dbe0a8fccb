"""Makes use of the texts that a search is given: its own origin's plans, and those of the group's others."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import islice

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Limits, missing_links
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import Steps
from rbfoundry.search.plans.lines.nets import net_shape
from rbfoundry.search.plans.lines.wiring import wiring_shape
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.shapes.placing import Kin
from rbfoundry.search.plans.shapes.shape import Shape
from rbfoundry.search.plans.tactics import PlanTactics

Start = tuple[str, Sequence[str]]
"""A text and its ranks: any plan for the problem's nodes, from any origin, right or wrong."""


def best_own(problem: Problem, starts: Sequence[Start], referee: PlanReferee) -> Steps[Net | None]:
    """One of this origin's plans is an answer, if it is right. So a plan for an earlier tariff returns."""
    best: Net | None = None
    for source, ranks in starts:
        if tuple(ranks[:1]) == problem.ranks[:1] and (protocol := _parsed(problem, source, ranks)):
            fits = not missing_links(protocol, problem.ranked(ranks).network)
            charges = fits and referee.judge_plan(source, tuple(ranks), protocol)
            if charges and charges.price == referee.price and (net := to_net(protocol)):
                best = net.among([ranks.index(name) for name in problem.ranks])
            yield
    return best


def kin(ground: Ground, starts: Sequence[Start]) -> list[Kin]:
    """A few as shapes, each first placed with the two origins exchanged. Those of this site come first."""
    problem = ground.problem
    site = problem.network.names(ground.sites[0])
    nearest = sorted(starts, key=lambda start: any(name in site for name in start[1][:1]))[::-1]
    return list(islice(_kin(ground, nearest), ground.tactics.kin))


def _kin(ground: Ground, starts: Sequence[Start]) -> Iterator[Kin]:
    problem = ground.problem
    for source, ranks in starts:
        if sorted(ranks) == sorted(problem.ranks) and (
            shape := _shape(source, problem.ranked(ranks), ground.is_dense)
        ):
            places = [problem.ranks.index(name) for name in ranks]
            places[places.index(0)], places[0] = places[0], 0
            yield Kin(shape, places)


@lru_cache(maxsize=32)
def _shape(source: str, ranked: Problem, is_dense: bool) -> Shape | None:
    """A group's origins are searched one after another, and share most of their starts."""
    if not ((protocol := _parsed(ranked, source, ranked.ranks)) and (net := to_net(protocol))):
        return None
    theirs = Ground(ranked, Limits(), 0, PlanTactics())
    return net_shape(theirs, None, net) if is_dense else wiring_shape(theirs, net)


def _parsed(problem: Problem, source: str, ranks: Sequence[str]) -> Protocol | None:
    with suppress(InputError):  # A start is only a hint.
        return parse(source, problem.ranked(ranks).adversary, may_be_signed=problem.signed)
    return None
