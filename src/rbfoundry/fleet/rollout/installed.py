"""What a rollout needs to know of the plans that a group runs: whether they still serve, and what would gain.

A rollout names each controller as it does its folder, which need not be how the network file spells it.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import combinations
from statistics import fmean

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, OriginPlan, Proof
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.routes import cheapest_route, cutting
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import Network
from rbfoundry.core.problem import Problem
from rbfoundry.core.terms import Kind
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.rollout.epochs import Roster
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges, Limits, charges, undelayed

ProvePlans = Callable[[Sequence[OriginPlan], Problem], Bundle]


def members_network(problem: Problem) -> Network:
    return replace(problem.network, nodes=tuple(map(file_name, problem.ranks)))


def as_nodes(bundle: Bundle, problem: Problem) -> tuple[OriginPlan, ...]:
    """A bundle's plans, in the network file's names."""
    return bundle.renamed({file_name(node): node for node in problem.ranks}).origins


def as_members(bundle: Bundle) -> Bundle:
    """The other way round."""
    return bundle.renamed({node: file_name(node) for node in bundle.origins[0].ranks})


def bundle_of(plans: Sequence[api.Plan], problem: Problem, prove: ProvePlans | None) -> Bundle:
    """Without `prove`, its proofs are the answer's, and it must not be signed."""
    plans = sorted(plans, key=lambda plan: plan.ranks)
    origins = _origins(plans)
    proofs = (
        Proof(adversary.fault, plan.key, plan.messages, plan.steps, adversary)
        for plan in plans
        for adversary in [problem.ranked(plan.ranks).adversary]
    )
    return as_members(prove(origins, problem) if prove else Bundle("", problem.n, tuple(proofs), origins))


def digest_of(plans: Sequence[api.Plan]) -> bytes:
    """That of their bundle."""
    return as_members(Bundle("", len(plans[0].ranks), (), _origins(plans))).digest


def _origins(plans: Sequence[api.Plan]) -> tuple[OriginPlan, ...]:
    return tuple(OriginPlan(plan.ranks, plan.source) for plan in sorted(plans, key=lambda plan: plan.ranks))


def misfits(problem: Problem, signed: Certificate) -> Iterator[str]:
    """Why an epoch with the same members no longer serves. A new tariff matters only if it moves a route."""
    order = [{file_name(node): node for node in problem.ranks}[name] for name in signed.names]
    now, before = members_network(problem.ranked(order)), signed.network
    adversary = problem.ranked(order).adversary
    if {one[:3] for one in adversary.placements} != {one[:3] for one in signed.adversary.placements}:
        yield "other controllers may now fail together"
    counts_cuts = any(term.kind is Kind.CUT for model in adversary.models for term in model.terms)
    if now.transits != before.transits:
        yield "its routed links pass through other sites now"
    elif counts_cuts and sorted(now.spans) != sorted(before.spans):
        yield "its circuits between sites have changed"
    elif cutting(adversary) != cutting(signed.adversary):
        yield "other links may now be cut"
    pairs = combinations(range(signed.n), 2)
    if any(cheapest_route(now, *pair) != cheapest_route(before, *pair) for pair in pairs):
        yield "its links or their cheapest routes have changed"


def charges_of(problem: Problem, bundle: Bundle) -> Iterator[tuple[str, Charges]]:
    """By origin, at today's figures. A plan that needs a link which is gone has none."""
    for plan in as_nodes(bundle, problem):
        with suppress(InputError):
            ranked = problem.ranked(plan.ranks)
            yield (
                plan.ranks[0],
                charges(parse(plan.source, ranked.adversary), ranked.adversary, ranked.network),
            )


def too_slow(problem: Problem, bundle: Bundle, max_delay: int) -> Iterator[str]:
    for origin, charged in charges_of(problem, bundle):
        if not Limits(max_delay=max_delay).admit(charged):
            how = "no longer delivers" if charged.delay is None else f"takes more than {max_delay} ms"
            yield f"the plan from {origin} {how}"
            return


def signed_network(problem: Problem, signed: Roster) -> Network | None:
    """The network for which an epoch was signed, if it has today's members and not today's links."""
    now = members_network(problem)
    if not (isinstance(signed, Certified) and signed.certificate.layout and {*signed.names} == {*now.nodes}):
        return None
    before = signed.certificate.network
    return None if before.links == now.ranked(before.nodes).links else before


def rises(problem: Problem, signed: Roster, bundle: Bundle) -> Iterator[str]:
    """How much more the plans cost, and how much longer they take, than when their epoch was signed."""
    before = signed_network(problem, signed)
    now = [charged for _, charged in charges_of(problem, bundle)] if before else []
    if before is None or not now or len(now) < len(bundle.origins):
        return
    then = [
        charges(parse(plan.source, adversary), adversary, before.ranked(plan.ranks))
        for plan, as_named in zip(bundle.origins, as_nodes(bundle, problem), strict=True)
        for adversary in [problem.ranked(as_named.ranks).adversary]
    ]
    old, new = (fmean(charged.price for charged in some) for some in (then, now))
    if new > old:
        yield f"the mean price of its installed plans has risen from {old:,.1f} to {new:,.1f}"
    old, new = (max(charged.delay or 0 for charged in some) for some in (then, now))
    if new > old:
        yield f"the worst delay of its installed plans has risen from {old:,} to {new:,} ms"


def gains(plans: Sequence[api.Plan], problem: Problem, bundle: Bundle) -> Iterator[str]:
    """Only for installed plans that still fit. The cluster keeps each unless another is 5% cheaper."""
    cheaper = {plan.origin: plan.price for plan in plans if not plan.kept}
    prices = {
        plan.ranks[0]: price
        for plan in as_nodes(bundle, problem)
        if plan.ranks[0] in cheaper
        for price in [
            undelayed(parse(plan.source, problem.adversary), problem.network.ranked(plan.ranks)).price
        ]
        if cheaper[plan.ranks[0]] <= 0.95 * price
    }
    if prices:
        yield (
            f"there are plans from {', '.join(prices)} that are at least 5% cheaper "
            f"({sum(map(cheaper.__getitem__, prices)):,} together, against {sum(prices.values()):,})"
        )
