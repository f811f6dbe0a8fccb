"""What an approver is shown of one group: its plan in device names, what it survives, and what it costs."""

from statistics import fmean
from typing import NamedTuple

from rbfoundry.controller.bundle import Bundle, OriginPlan
from rbfoundry.core.model import Model
from rbfoundry.explain import claims
from rbfoundry.explain.sites import Map, site_map
from rbfoundry.explain.textbook import Costs, bracha_on, textbook
from rbfoundry.explain.words import faults_in_words, terms_in_words
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout.differences import relies_on_signatures
from rbfoundry.fleet.rollout.installed import as_nodes, charges_of


class Brief(NamedTuple):
    """On a network it has a `map` of the dearest origin's plan. Costs are otherwise messages and steps."""

    group: Group
    survives: list[str]
    assumes: list[str]
    costs: Costs
    textbook: list[Costs]
    map: Map | None = None


def brief_of(group: Group, bundle: Bundle, name: str) -> Brief:
    """The bundle must fit the group. `name` is the title of its costs."""
    signed, costs = relies_on_signatures(bundle), costs_of(group, bundle, name)
    if (problem := group.network) is None:
        models = [Model.parse(bundle.n, fault) for fault in group.faults]
        published = [Costs(one.name, one.messages, one.steps) for one in textbook(models)[-1:]]
        assumes = claims.assumed(*models, signed=signed)
        return Brief(group, list(map(faults_in_words, models)), assumes, costs, published)
    dearest, _ = max(charges_of(problem, bundle), key=lambda one: one[1].price)
    (plan,) = (plan for plan in plans_of(group, bundle) if plan.ranks[0] == dearest)
    survives = list(map(terms_in_words, problem.adversary.models))
    assumes = [*claims.review_plan(problem.adversary, signed)["What is assumed"], *problem.warnings]
    drawn = site_map(plan.source, problem.ranked(plan.ranks))
    return Brief(group, survives, assumes, costs, [bracha_on(problem)], drawn)


def costs_of(group: Group, bundle: Bundle, name: str) -> Costs:
    """At today's figures, if the bundle has the group's controllers and needs only its links."""
    if bool(bundle.origins) != bool(group.network):
        return Costs(name, note="it cannot be compared, since only one of the two is for a network")
    if group.network is None:
        steps = max(one.steps or 0 for one in bundle.proofs)
        return Costs(
            name, bundle.proofs[0].messages, steps, f"for {bundle.n} controllers" * (bundle.n != group.n)
        )
    charged = [one for _, one in charges_of(group.network, bundle)]
    if len(charged) < len(bundle.origins):
        return Costs(name, note="it is for other controllers, or needs a link that is gone")
    delays = [one.delay for one in charged if one.delay is not None]
    if len(delays) < len(charged):
        return Costs(name, fmean(one.price for one in charged), note="it does not deliver under these faults")
    return Costs(name, fmean(one.price for one in charged), max(delays))


def plans_of(group: Group, bundle: Bundle) -> tuple[OriginPlan, ...]:
    """One for each of the bundle's proofs. Without a network they have no ranks."""
    if not bundle.origins:
        return (OriginPlan((), bundle.source),) * len(bundle.proofs)
    return as_nodes(bundle, group.network) if group.network else bundle.origins


def appendix(bundles: list[tuple[Group, Bundle]]) -> dict[tuple[str, str], list[tuple[str, tuple[str, ...]]]]:
    """Each key with its text, and the groups and ranks that run it."""
    texts: dict[tuple[str, str], list[tuple[str, tuple[str, ...]]]] = {}
    for group, bundle in bundles:
        for plan, proof in zip(plans_of(group, bundle), bundle.proofs, strict=True):
            texts.setdefault((proof.key, plan.source), []).append((group.name, plan.ranks))
    return texts
