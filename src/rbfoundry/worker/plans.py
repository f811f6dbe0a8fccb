"""A worker's jobs for problems on networks: pricing what is proven, and putting a plan in an index."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import groupby

from msgspec import Struct

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.plans import rank
from rbfoundry.catalog.records import Evidence, Order, PlanJob, PriceJob, plan_digest
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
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
    family, pages = FamilyId(job.problem_id.partition("/")[0]), list[c.Starts]()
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
    for source, order in dict.fromkeys(_starts(job, pages)):
        with suppress(InputError):  # It needs a link that this network lacks.
            ranked = _ranked(problem, order)
            protocol = parse(source, ranked.adversary)
            priced.append((undelayed(protocol, ranked.network).price, source, order, ranked, protocol))
    for _, equals in groupby(sorted(priced, key=lambda one: one[0]), key=lambda one: one[0]):
        admitted = []
        for _, source, order, ranked, protocol in equals:
            charged = charges(protocol, ranked.adversary, ranked.network)
            if job.limits._replace(budget=None).admit(charged) and not floodable(protocol, ranked.adversary):
                messages, steps = cost(protocol, ranked.adversary)
                admitted.append(
                    (rank(charged), Find(source, messages, steps or 0, True, False, order, charged))
                )
        if admitted:
            return (min(admitted, key=lambda one: one[0])[1],)
    return ()


def _starts(job: PriceJob, pages: list[c.Starts]) -> Iterator[tuple[str, Order]]:
    problem, nodes = job.problem, _family_nodes(job.problem)
    for page in pages:
        for source, order in page.plans:
            if sorted(order) == list(range(problem.n)) and order[0] == 0:
                yield source, tuple(problem.ranks.index(nodes[place]) for place in order)
        for source, model in page.protocols:
            if problem.adversary.is_covered_by(model):
                without_f = render(parse(source, model))
                yield from ((without_f, order) for order in job.rotations)


def _family_nodes(problem: Problem) -> tuple[str, ...]:
    """Starting from the file's order, so that a node keeps its place when only the tariff changes."""
    return problem.from_origin(problem.ranks[0]).proof_identity.ranks


def _ranked(problem: Problem, order: Order) -> Problem:
    return problem.ranked([problem.ranks[place] for place in order])


class Listing(Struct, array_like=True, frozen=True):
    """How a plan is indexed. `agreed` if the re-checker gives it the same charges."""

    problem_id: ProblemId
    problem: Problem
    order: Order
    family_order: Order
    key: str
    charges: Charges
    agreed: bool


def listing(source: str, problem: Problem, order: Order) -> Listing:
    """`problem` has its nodes in canonical order."""
    ranked = _ranked(problem, order)
    protocol = parse(source, ranked.adversary)
    charged = charges(protocol, ranked.adversary, ranked.network)
    second = recheck_plan(source, ranked.network_text, ranked.faults, ranked.ranks, None, costs_only=True)
    family_order = tuple(map(_family_nodes(problem).index, ranked.ranks))
    key = key_of(protocol, ranked.adversary)
    return Listing(problem.id, problem, order, family_order, key, charged, charges_in(second) == charged)


def offer_of(
    session: Session, source: str, listed: Listing, evidence: Evidence | None, job: str | None = None
) -> c.OfferPlan:
    place = listed.problem_id, listed.problem, source, listed.order, listed.family_order
    return c.OfferPlan(session.stamp, *place, listed.key, listed.charges, evidence, job)


async def index(job: PlanJob, nice: int, session: Session, prover: Prover) -> tuple[int, bool]:
    """Returns the version of the catalog that holds the result, and whether that decides the plan."""
    work = partial(listing, job.source, job.problem, job.order)
    listed = await prover.offload.in_child("pricing", work, Listing, nice)
    if listed.agreed and await session.query(c.IsProven(plan_digest(listed.key, job.source))):
        receipt = await session.write(offer_of(session, job.source, listed, None))
        if receipt.proven:
            return receipt.version, True
    ranked = Problem(
        job.problem.n,
        job.problem.faults,
        job.problem.network_text,
        tuple(job.problem.ranks[place] for place in job.order),
    )
    evidence = await prover.evidence(
        job.source, ranked, b"" if job.discovered else None, nice=nice, local=job.local
    )
    return (await session.write(offer_of(session, job.source, listed, evidence))).version, is_decided(
        evidence
    )


def relisting(source: str, ranked: Problem) -> Listing:
    """Of a plan that is to be proved again, in the ranks of its first proof."""
    nodes = ranked.identity.ranks
    return listing(source, ranked.ranked(nodes), tuple(map(nodes.index, ranked.ranks)))
