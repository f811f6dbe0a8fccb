"""Lists a plan for its problem's index, with its charges and what it is tied to."""

from itertools import product
from operator import ge

from rbfoundry import check, recheck
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    Bearings,
    Order,
    Ties,
)
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.model import Model
from rbfoundry.core.network import Link
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.shapes import canonical_order
from rbfoundry.language.canonical import KeyTooHard, canonical, key_of
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges, charges
from rbfoundry.proof.agreement import charges_in
from rbfoundry.recheck import recheck_plan


def canonical_orders(problem: Problem) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """The two canonical orders of `Bearings`. The file's order breaks their ties."""
    own = problem.from_origin(problem.ranks[0])
    prices = sorted({link.price for row in own.network.links for link in row if link})
    graded = tuple(
        tuple(link and Link(prices.index(link.price), 0) for link in row) for row in own.network.links
    )
    order, _ = canonical_order(own.adversary, graded)
    return own.proof_identity.ranks, tuple(own.ranks[rank] for rank in order)


def listing(source: str, ranked: Problem, order: Order = ()) -> tuple[c.PlanListing, bool]:
    """Also returns whether the re-checker gives the plan the same charges."""
    plan = listed(source, ranked, order)
    second = recheck_plan(source, ranked.network_text, ranked.faults, ranked.ranks, None, costs_only=True)
    return plan, charges_in(second) == plan.charges


def listed(source: str, ranked: Problem, order: Order, charged: Charges | None = None) -> c.PlanListing:
    """Where nodes are alike, only its `order` says which entry of the index the plan has."""
    order = order or tuple(map(ranked.identity.ranks.index, ranked.ranks))
    problem = ranked.ranked([node for _, node in sorted(zip(order, ranked.ranks, strict=True))])
    protocol = parse(source, ranked.adversary, may_be_signed=ranked.signed)
    charged = charged or charges(protocol, ranked.adversary, ranked.network)
    bearings = Bearings(
        ranked.ranks, *(tuple(map(nodes.index, ranked.ranks)) for nodes in canonical_orders(problem))
    )
    key, twins = key_of(protocol, ranked.adversary), _twins(protocol, ranked.adversary)
    builds = check.build_id(), recheck.build_id()
    return c.PlanListing(problem.id, problem, source, order, bearings, key, charged, builds, twins)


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
