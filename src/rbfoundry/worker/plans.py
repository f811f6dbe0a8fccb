"""A worker's jobs for problems on networks: pricing what is proven, and putting a plan in an index."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import groupby

from msgspec import Struct
from msgspec.structs import astuple

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.plans import rank
from rbfoundry.catalog.records import Bearings, Evidence, Order, PlanJob, PriceJob, plan_digest
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Link
from rbfoundry.core.problem import Problem, ProblemId, family_of
from rbfoundry.core.shapes import canonical_order
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.tariff import Charges, charges, undelayed
from rbfoundry.net.messages import Find
from rbfoundry.proof.agreement import charges_in
from rbfoundry.recheck import recheck_plan
from rbfoundry.worker.proving import Prover, is_decided
from rbfoundry.worker.session import Session


async def price(job: PriceJob, nice: int, session: Session, prover: Prover) -> tuple[Find, ...]:
    family, pages = family_of(job.problem_id), list[c.Starts]()
    while not pages or pages[-1].next:
        pages.append(
            await session.query(c.GetStarts(family, job.problem.n, pages[-1].next or "" if pages else ""))
        )
    if not any(page.plans or page.protocols for page in pages):
        return ()
    return await prover.offload.in_child("pricing", partial(cheapest, job, pages), tuple[Find, ...], nice)


def cheapest(job: PriceJob, pages: list[c.Starts]) -> tuple[Find, ...]:
    """At most one. A price is quick to work out and a delay is not, so they are tried in order of price."""
    problem, priced = job.problem, []
    for source, order, key in dict.fromkeys(_starts(job, pages)):
        with suppress(InputError):  # It needs a link that this network lacks.
            ranked = _ranked(problem, order)
            protocol = parse(source, ranked.adversary)
            priced.append((undelayed(protocol, ranked.network).price, source, order, key, ranked, protocol))
    for _, equals in groupby(sorted(priced, key=lambda one: one[0]), key=lambda one: one[0]):
        admitted = []
        for _, source, order, key, ranked, protocol in equals:
            if key and key_of(protocol, ranked.adversary) != key:  # Its proof is not for these ranks.
                continue
            charged = charges(protocol, ranked.adversary, ranked.network)
            if job.limits._replace(budget=None).admit(charged) and not floodable(protocol, ranked.adversary):
                messages, steps = cost(protocol, ranked.adversary)
                admitted.append(
                    (rank(charged), Find(source, messages, steps or 0, True, False, order, charged))
                )
        if admitted:
            return (min(admitted, key=lambda one: one[0])[1],)
    return ()


def _starts(job: PriceJob, pages: list[c.Starts]) -> Iterator[tuple[str, Order, str | None]]:
    """A plan comes with the key that its proof holds for. A covering protocol is right in any ranks."""
    problem, orders = job.problem, _orders(job.problem)
    for page in pages:
        for source, key, (names, *places) in ((s, k, astuple(bearings)) for s, k, bearings in page.plans):
            for nodes, order in zip(orders, places, strict=True):
                if sorted(order) == list(range(problem.n)) and order[0] == 0:
                    yield source, tuple(problem.ranks.index(nodes[place]) for place in order), key
            if sorted(names) == sorted(problem.ranks):
                alike = problem.from_origin(names[0]).identity
                if alike.digest == problem.digest:
                    yield source, tuple(map(alike.ranks.index, names)), key
        for source, models in page.protocols:
            if problem.adversary.is_covered_by(*models):
                without_f = render(parse(source, models[0]))
                yield from ((without_f, order, None) for order in job.rotations)


def _orders(problem: Problem) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The two canonical orders of `Bearings`. The file's order breaks their ties."""
    own = problem.from_origin(problem.ranks[0])
    prices = sorted({link.price for row in own.network.links for link in row if link})
    graded = tuple(
        tuple(link and Link(prices.index(link.price), 0) for link in row) for row in own.network.links
    )
    order, _ = canonical_order(own.adversary, graded)
    return own.proof_identity.ranks, tuple(own.ranks[rank] for rank in order)


def _ranked(problem: Problem, order: Order) -> Problem:
    """Unlike `Problem.ranked` it lists no placements, so a worker's loop can afford it."""
    return replace(problem, ranks=tuple(problem.ranks[place] for place in order))


class Listing(Struct, array_like=True, frozen=True):
    """How a plan is indexed. `agreed` if the re-checker gives it the same charges."""

    problem_id: ProblemId
    problem: Problem
    order: Order
    bearings: Bearings
    key: str
    charges: Charges
    agreed: bool


def listing(source: str, problem: Problem, order: Order) -> Listing:
    """`problem` has its nodes in canonical order."""
    ranked = _ranked(problem, order)
    protocol = parse(source, ranked.adversary)
    charged = charges(protocol, ranked.adversary, ranked.network)
    second = recheck_plan(source, ranked.network_text, ranked.faults, ranked.ranks, None, costs_only=True)
    bearings = Bearings(ranked.ranks, *(tuple(map(nodes.index, ranked.ranks)) for nodes in _orders(problem)))
    key = key_of(protocol, ranked.adversary)
    return Listing(problem.id, problem, order, bearings, key, charged, charges_in(second) == charged)


def offer_of(
    session: Session,
    source: str,
    listed: Listing,
    evidence: Evidence | None,
    job: str | None = None,
    offered: bool = False,
) -> c.OfferPlan:
    place = listed.problem_id, listed.problem, source, listed.order, listed.bearings
    return c.OfferPlan(session.stamp, *place, listed.key, listed.charges, evidence, job, offered)


async def index(job: PlanJob, nice: int, session: Session, prover: Prover) -> tuple[int, bool]:
    """Returns the version of the catalog that holds the result, and whether that decides the plan."""
    receipt, evidence = await save(job, nice, session, prover)
    return receipt.version, evidence is None or is_decided(evidence)


async def save(
    job: PlanJob, nice: int, session: Session, prover: Prover
) -> tuple[c.Receipt, Evidence | None]:
    """There is no new evidence if the ledger has a proof that stands."""
    work = partial(listing, job.source, job.problem, job.order)
    listed = await prover.offload.in_child("pricing", work, Listing, nice)
    if listed.agreed and await session.query(c.IsProven(plan_digest(listed.key, job.source))):
        receipt = await session.write(offer_of(session, job.source, listed, None))
        if receipt.proven:
            return receipt, None
    ranked = _ranked(job.problem, job.order)
    evidence = await prover.evidence(
        job.source, ranked, job.note if job.discovered else None, nice=nice, local=job.local
    )
    offer = offer_of(session, job.source, listed, evidence, offered=not job.discovered)
    return await session.write(offer), evidence


def relisting(source: str, ranked: Problem) -> Listing:
    """Of a plan that is to be proved again, in the ranks of its first proof."""
    nodes = ranked.identity.ranks
    return listing(source, ranked.ranked(nodes), tuple(map(nodes.index, ranked.ranks)))
