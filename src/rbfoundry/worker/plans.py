"""What only a plan needs of a worker: pricing what is proven, and listing a plan for its index."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import product
from operator import ge

from msgspec import structs

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.preferences import rank_of
from rbfoundry.catalog.records import (
    Bearings,
    Order,
    PriceJob,
    Ties,
    costs_of,
    in_order,
    text_digest,
)
from rbfoundry.check import build_id
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import Link
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.shapes import canonical_order
from rbfoundry.language.canonical import KeyTooHard, canonical, key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import Charges, charges, undelayed
from rbfoundry.net.messages import Find
from rbfoundry.proof.agreement import charges_in
from rbfoundry.recheck import recheck_plan
from rbfoundry.worker.proving import Prover
from rbfoundry.worker.session import Session


async def price(job: PriceJob, nice: int, session: Session, prover: Prover) -> tuple[Find, ...]:
    pages = [await session.query(query := starts_for(job))]
    while start := pages[-1].next:
        pages.append(await session.query(structs.replace(query, start=start)))
    if not any(page.plans or page.protocols for page in pages):
        return ()
    return await prover.offload.in_child("pricing", partial(best_start, job, pages), tuple[Find, ...], nice)


def starts_for(job: PriceJob) -> c.GetStarts:
    return c.GetStarts(job.problem_id, job.problem.ranks, job.question.origins or ())


def best_start(job: PriceJob, pages: list[c.Starts]) -> tuple[Find, ...]:
    """The one that the question prefers, or else the cheapest that is only over its budget.

    A price is quick to work out and a delay is not, so each is first ranked as if it had no delay.
    """
    question, limits, priced = job.question, job.question.limits, []

    def rank(charged: Charges, source: str) -> tuple[int, ...]:
        return rank_of(question, costs_of(charged), len(source.splitlines()))

    notes = {start: b"" if teaches else None for start, teaches in _starts(job, pages)}
    for source, order, key in notes:
        with suppress(InputError):  # It needs a link that this network lacks.
            ranked = in_order(job.problem, order)
            protocol = parse(source, ranked.adversary, may_be_signed=ranked.signed)
            at_best = Charges(undelayed(protocol, ranked.network).price, 0, 0)
            if text_digest(source) not in job.rejected:
                priced.append((rank(at_best, source), source, order, key, ranked, protocol))
    best: tuple[tuple[int, ...], Find] | None = None
    for least, source, order, key, ranked, protocol in sorted(priced, key=lambda one: one[0]):
        if best and least >= best[0]:
            break
        charged = charges(protocol, ranked.adversary, ranked.network)
        if not limits._replace(budget=None).admit(charged) or (best and rank(charged, source) >= best[0]):
            continue
        with suppress(KeyTooHard):  # Then it can have no proof here.
            if key in (key_of(protocol, ranked.adversary), None) and not floodable(
                protocol, ranked.adversary
            ):
                find = Find(source, costs_of(charged), True, False, order, notes[source, order, key])
                best = rank(charged, source), find
    return (best[1],) if best else ()


def _starts(job: PriceJob, pages: list[c.Starts]) -> Iterator[tuple[tuple[str, Order, str | None], bool]]:
    """A plan comes with the key that its proof holds for. A covering protocol is right in any ranks.

    Each also says whether the learner may have it.
    """
    problem, orders = job.problem, _orders(job.problem)
    for page in pages:
        for plan in page.plans:
            yield from (
                ((plan.source, order, plan.key), plan.teaches) for order in _hinted(plan, problem, orders)
            )
        for source, models, teaches in page.protocols:
            if problem.adversary.is_covered_by(*models):
                without_f = render(parse(source, models[0], may_be_signed=problem.signed))
                yield from (((without_f, order, None), teaches) for order in job.rotations)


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


def _orders(problem: Problem) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The two canonical orders of `Bearings`. The file's order breaks their ties."""
    own = problem.from_origin(problem.ranks[0])
    prices = sorted({link.price for row in own.network.links for link in row if link})
    graded = tuple(
        tuple(link and Link(prices.index(link.price), 0) for link in row) for row in own.network.links
    )
    order, _ = canonical_order(own.adversary, graded)
    return own.proof_identity.ranks, tuple(own.ranks[rank] for rank in order)


def listing(source: str, ranked: Problem, order: Order = ()) -> tuple[c.PlanListing, bool]:
    """Also returns whether the re-checker gives the plan the same charges.

    Where nodes are alike, only its `order` says which entry of the index the plan has.
    """
    order = order or tuple(map(ranked.identity.ranks.index, ranked.ranks))
    problem = ranked.ranked([node for _, node in sorted(zip(order, ranked.ranks, strict=True))])
    protocol = parse(source, ranked.adversary, may_be_signed=ranked.signed)
    charged = charges(protocol, ranked.adversary, ranked.network)
    second = recheck_plan(source, ranked.network_text, ranked.faults, ranked.ranks, None, costs_only=True)
    bearings = Bearings(ranked.ranks, *(tuple(map(nodes.index, ranked.ranks)) for nodes in _orders(problem)))
    key, twins = key_of(protocol, ranked.adversary), _twins(protocol, ranked.adversary)
    listed = c.PlanListing(
        problem.id, problem, source, order, bearings, key, charged, (build_id(), second.build), twins
    )
    return listed, charges_in(second) == charged


def _twins(protocol: Protocol, adversary: Adversary) -> Ties:
    try:
        form, n = canonical(protocol), adversary.n
    except KeyTooHard:  # It has no key under any threshold model.
        return Ties()

    def allows(one: tuple[int, ...], other: tuple[int, ...]) -> bool:
        return all(map(ge, one, other))

    sizes = {(one.liars.bit_count(), one.crashers.bit_count(), one.uniform) for one in adversary.placements}
    worst = [one for one in sizes if not any(allows(other, one) for other in sizes - {one})]
    others, covering = list[str](), list[str]()
    for counts in product(range(n), range(n), (False, True)):
        if counts[0] + counts[1] <= n and any(allowed := [allows(counts, one) for one in worst]):
            (covering if all(allowed) and not adversary.cuts_links else others).append(
                form.key(Model(n, *counts))
            )
    return Ties(bytes.fromhex("".join(others)), bytes.fromhex("".join(covering)))
