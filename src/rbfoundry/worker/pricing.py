"""Finds the best plan for an origin among those that the atlas holds for other tariffs or thresholds."""

from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cache, partial
from itertools import islice, product
from operator import mul
from typing import NamedTuple

from rbfoundry.api import Question
from rbfoundry.catalog.atlas.preferences import rank_of
from rbfoundry.catalog.records import Order, costs_of, in_order
from rbfoundry.cluster.messages import Find
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.canonical import KeyTooHard, key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import charges, missing_links, traffic
from rbfoundry.worker.plans import canonical_orders
from rbfoundry.worker.starts import HintedPlan, Reading, Starts

NO_LINK = 1 << 40
"""Stands for its price, and is more than any plan costs."""

Readings = dict[str, Reading | None]
Priced = tuple[list[tuple[Find, str] | None], Readings]


class Pricing(NamedTuple):
    """`problem` has its nodes in canonical order. A threshold protocol is tried in each of the `rotations`.

    A plan is of use only if it ranks below the `bar`. The `rejected` texts were chosen before, and got no
    proof. Those that are `held` are on the front already. `alike` are all the network's origins with this
    problem, each with its nodes in canonical order.
    """

    problem: Problem
    question: Question
    rotations: tuple[Order, ...]
    starts: Starts
    bar: tuple[int, ...] | None = None
    rejected: Collection[str] = ()
    held: Collection[tuple[str, Order]] = ()
    alike: Collection[tuple[str, ...]] = ()


def best_starts(pricings: list[Pricing], readings: Readings) -> Priced:
    """Also returns what it has added to the `readings`, since parsing takes longer than all the rest."""
    known = len(readings)
    return [best_start(one, readings) for one in pricings], dict(islice(readings.items(), known, None))


def best_start(pricing: Pricing, readings: Readings) -> tuple[Find, str] | None:
    """The plan that the question prefers, or else the cheapest that is only over its budget, and its key.

    A price is quick to work out and a delay is not, so each is first ranked as if it had no delay. In a large
    fleet there are hundreds, and only the few that could win are put in their ranks.
    """
    question, limits, problem, priced = pricing.question, pricing.question.limits, pricing.problem, []
    prices = [[link.price if link else NO_LINK for link in row] for row in problem.network.links]
    tariff = cache(lambda order: [prices[one][other] for one in order for other in order])
    notes = {start: b"" if teaches else None for start, teaches in _starts(pricing, readings)}
    for start, order, key in notes:
        price = sum(map(mul, start.sent, tariff(order)))
        is_usable = price < NO_LINK and (problem.signed or not start.is_signed)
        if is_usable and start.source not in pricing.rejected and (start.source, order) not in pricing.held:
            priced.append((rank_of(question, (price, 0, 0), start.lines), start, order, key))
    bar, best, read = pricing.bar, None, cache(partial(parse, model=Adversary(problem.n, ())))
    for least, start, order, key in sorted(priced, key=lambda one: one[0]):
        if bar and least >= bar:
            break
        if missing_links(protocol := read(start.source), (ranked := in_order(problem, order)).network):
            continue
        charged = charges(protocol, ranked.adversary, ranked.network)
        rank = rank_of(question, costs_of(charged), start.lines)
        if not limits._replace(budget=None).admit(charged) or (bar and rank >= bar):
            continue
        with suppress(KeyTooHard):  # Then it can have no proof here.
            own_key = key_of(protocol, ranked.adversary)
            if key in (own_key, None) and not floodable(protocol, ranked.adversary):
                find = Find(start.source, costs_of(charged), True, False, order, notes[start, order, key])
                bar, best = rank, (find, own_key)
    return best


def _read(readings: Readings, source: str, n: int, model: Model | None = None) -> Reading | None:
    """A protocol comes with a `model`, and is written out without `f`. None if it is no plan."""
    if (name := f"{n} {model.fault if model else ''}\n{source}") not in readings:
        readings[name] = None
        with suppress(InputError):
            text = render(parse(source, model)) if model else source
            counts = traffic(protocol := parse(text, Adversary(n, ())))
            sent = bytes(counts.get(pair, 0) for pair in product(range(n), range(n)))
            readings[name] = Reading(text, len(text.splitlines()), protocol.signed, sent)
    return readings[name]


def _starts(pricing: Pricing, readings: Readings) -> Iterator[tuple[tuple[Reading, Order, str | None], bool]]:
    """A plan comes with the key that its proof holds for. A covering protocol is right in any ranks.

    Each also says whether the learner may have it.
    """
    problem, (plans, protocols) = pricing.problem, pricing.starts
    orders, is_covered = canonical_orders(problem) if plans else (), cache(problem.adversary.is_covered_by)
    for plan in plans.values():
        if start := _read(readings, plan.text.source, problem.n):
            for order in _hinted(plan, pricing, orders):
                yield (start, order, plan.text.key), plan.text.teaches
    for one in protocols:
        if is_covered(*one.models) and (start := _read(readings, one.source, problem.n, one.models[0])):
            yield from (((start, order, None), one.teaches) for order in pricing.rotations)


def _hinted(plan: HintedPlan, pricing: Pricing, orders: tuple[tuple[str, ...], ...]) -> Iterator[Order]:
    problem = pricing.problem
    yield from plan.orders
    for bearings in plan.bearings:
        for nodes, order in zip(orders, (bearings.by_placements, bearings.by_prices), strict=True):
            if sorted(order) == list(range(problem.n)) and order[0] == 0:
                yield tuple(problem.ranks.index(nodes[place]) for place in order)
    for names in (*(bearings.names for bearings in plan.bearings), *plan.names):
        for nodes in pricing.alike:
            if nodes[:1] == names[:1] and sorted(nodes) == sorted(names):
                yield tuple(map(nodes.index, names))
