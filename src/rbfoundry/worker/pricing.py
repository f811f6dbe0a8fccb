"""Finds the best plan for an origin among those that the atlas holds for other tariffs or thresholds."""

from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.api import Question
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import rank_of
from rbfoundry.catalog.records import Order, costs_of, in_order
from rbfoundry.cluster.messages import Find
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.canonical import KeyTooHard, key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import Charges, charges, missing_links, traffic
from rbfoundry.worker.plans import canonical_orders


class Pricing(NamedTuple):
    """`problem` has its nodes in canonical order. A threshold protocol is tried in each of the `rotations`.

    A plan is of use only if it ranks below the `bar`. The `rejected` texts were chosen before, and got no
    proof.
    """

    problem: Problem
    question: Question
    rotations: tuple[Order, ...]
    pages: list[c.Starts]
    bar: tuple[int, ...] | None = None
    rejected: Collection[str] = ()


def best_start(pricing: Pricing) -> tuple[Find, str] | None:
    """The plan that the question prefers, or else the cheapest that is only over its budget, and its key.

    A price is quick to work out and a delay is not, so each is first ranked as if it had no delay. In a large
    fleet there are hundreds, and only the few that could win are put in their ranks.
    """
    question, limits, priced = pricing.question, pricing.question.limits, []

    def rank(charged: Charges, source: str) -> tuple[int, ...]:
        return rank_of(question, costs_of(charged), len(source.splitlines()))

    notes = {start: b"" if teaches else None for start, teaches in _starts(pricing)}
    problem, links = pricing.problem, pricing.problem.network.links
    for source, order, key in notes:
        with suppress(InputError):
            protocol, sent = _read(source, problem.n)
            used = [
                (links[order[sender]][order[receiver]], count) for (sender, receiver), count in sent.items()
            ]
            is_usable = all(link for link, _ in used) and (problem.signed or not protocol.signed)
            if is_usable and source not in pricing.rejected:
                at_best = Charges(sum(link.price * count for link, count in used if link), 0, 0)
                priced.append((rank(at_best, source), source, order, key, protocol))
    bar, best = pricing.bar, None
    for least, source, order, key, protocol in sorted(priced, key=lambda one: one[0]):
        if bar and least >= bar:
            break
        if missing_links(protocol, (ranked := in_order(problem, order)).network):
            continue
        charged = charges(protocol, ranked.adversary, ranked.network)
        if not limits._replace(budget=None).admit(charged) or (bar and rank(charged, source) >= bar):
            continue
        with suppress(KeyTooHard):  # Then it can have no proof here.
            own_key = key_of(protocol, ranked.adversary)
            if key in (own_key, None) and not floodable(protocol, ranked.adversary):
                find = Find(source, costs_of(charged), True, False, order, notes[source, order, key])
                bar, best = rank(charged, source), (find, own_key)
    return best


@lru_cache(maxsize=1024)
def _read(source: str, n: int) -> tuple[Protocol, dict[tuple[int, int], int]]:
    """A plan and its messages between ranks, which depend on no fault. A task's origins share most starts."""
    return (protocol := parse(source, Adversary(n, ()))), traffic(protocol)


def _starts(pricing: Pricing) -> Iterator[tuple[tuple[str, Order, str | None], bool]]:
    """A plan comes with the key that its proof holds for. A covering protocol is right in any ranks.

    Each also says whether the learner may have it.
    """
    problem, pages = pricing.problem, pricing.pages
    orders = canonical_orders(problem) if any(page.plans for page in pages) else ()
    for page in pages:
        for plan in page.plans:
            yield from (
                ((plan.source, order, plan.key), plan.teaches) for order in _hinted(plan, problem, orders)
            )
        for source, models, teaches in page.protocols:
            if problem.adversary.is_covered_by(*models):
                without_f = render(parse(source, models[0], may_be_signed=problem.signed))
                yield from (((without_f, order, None), teaches) for order in pricing.rotations)


def _hinted(plan: c.PlanStart, problem: Problem, orders: tuple[tuple[str, ...], ...]) -> Iterator[Order]:
    yield from plan.orders
    for bearings in plan.bearings:
        for nodes, order in zip(orders, (bearings.by_placements, bearings.by_prices), strict=True):
            if sorted(order) == list(range(problem.n)) and order[0] == 0:
                yield tuple(problem.ranks.index(nodes[place]) for place in order)
    for names in (*(bearings.names for bearings in plan.bearings), *plan.names):
        if sorted(names) == sorted(problem.ranks):
            alike = problem.from_origin(names[0]).identity
            if alike.digest == problem.digest:
                yield tuple(map(alike.ranks.index, names))
