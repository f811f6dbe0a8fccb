"""Describes what a rollout has deployed as an answer would, for searches to start from and for reports."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout.installed import as_nodes, members_network
from rbfoundry.fleet.rollout.orders import Orders
from rbfoundry.fleet.rollout.trust import key_report
from rbfoundry.fleet.rollout.writer import Change, Rollout
from rbfoundry.language.parse import is_signed, parse
from rbfoundry.language.tariff import charges
from rbfoundry.proof.prove import prove, prove_plan


def as_found(bundle: Bundle, show: Callable[[str], api.KeyReport | None]) -> api.Found:
    """`show` gives what the ledger holds under a key."""
    proofs = tuple(
        _evidence(bundle.source, Model.parse(bundle.n, proof.fault), proof, show(proof.key))
        for proof in bundle.proofs
    )
    messages, steps = max(one.messages for one in bundle.proofs), max(one.steps for one in proofs)
    return api.Found(proofs[0].key, messages, steps, bundle.source, proofs, signed=is_signed(bundle.source))


def as_plans(
    bundle: Bundle, problem: Problem, show: Callable[[str], api.KeyReport | None]
) -> tuple[api.Plan, ...]:
    """At today's prices, in the network file's order."""
    plans = {}
    for plan, proof in zip(as_nodes(bundle, problem), bundle.proofs, strict=True):
        ranked, origin = problem.ranked(plan.ranks), plan.ranks[0]
        protocol = parse(plan.source, ranked.adversary)
        price, delay, sends = charges(protocol, ranked.adversary, ranked.network)
        evidence = _evidence(plan.source, ranked, proof, show(proof.key))
        costs = price, delay or 0, sends, proof.messages, evidence.steps
        plans[origin] = api.Plan(
            origin, plan.ranks, plan.source, proof.key, *costs, False, True, evidence, signed=protocol.signed
        )
    return tuple(plans[node] for node in problem.ranks)


def latest_run(report: api.KeyReport | None, source: str, under: Model | Problem) -> api.LiveRun | None:
    runs = [run for run in (report.live if report else ()) if not run.is_outdated]
    own = (run.of_plan(under, source) if isinstance(under, Problem) else run for run in reversed(runs))
    return next(filter(None, own), None)


def latest_runs(
    bundle: Bundle, problem: Problem | None, show: Callable[[str], api.KeyReport | None]
) -> dict[str, api.LiveRun | None]:
    """By key. Plans that share one have a run only if each has had its own."""
    subjects: list[tuple[str, Model | Problem]]
    if not bundle.origins:
        subjects = [(bundle.source, Model.parse(bundle.n, proof.fault)) for proof in bundle.proofs]
    elif problem and set(bundle.origins[0].ranks) == set(members_network(problem).nodes):
        subjects = [(plan.source, problem.ranked(plan.ranks)) for plan in as_nodes(bundle, problem)]
    else:
        return {}
    runs: dict[str, api.LiveRun | None] = {}
    for subject, proof in zip(subjects, bundle.proofs, strict=True):
        if runs.get(proof.key, True):
            runs[proof.key] = latest_run(show(proof.key), *subject)
    return runs


def _evidence(source: str, under: Model | Problem, proof: Proof, report: api.KeyReport | None) -> api.Proof:
    """A protocol that the ledger lacks is proved again, since a bundle does not say how it was checked."""
    verdicts = [one.result() for one in report.verdicts if not one.withdrawn] if report else []
    passes = [one for one in verdicts if one.outcome == "verified"]
    rechecks = (
        [one for one in report.rechecks if one.outcome == "verified" and not one.withdrawn] if report else []
    )
    if passes and rechecks:
        verdict, rechecker = passes[-1], rechecks[-1].build
    else:
        verdict = prove(source, under) if isinstance(under, Model) else prove_plan(source, under).verdict
        rechecker = verdict.recheck_build or ""
    live = latest_run(report, source, under)
    return api.Proof(proof.fault, proof.key, proof.steps or 0, verdict.states, verdict.build, rechecker, live)


def installed_plans(
    rollout: Rollout, groups: Iterable[Group], orders: Mapping[str, Orders]
) -> dict[Group, tuple[api.InstalledPlan, ...]]:
    """What each group on a network runs today, unless it is to be renewed."""
    found = {}
    for group in groups:
        if group.network and not orders.get(name := file_name(group.name), Orders()).renew:
            bundle = rollout.deployed(rollout.latest(name))
            plans = as_nodes(bundle, group.network) if bundle else ()
            found[group] = tuple(api.InstalledPlan(plan.source, plan.ranks) for plan in plans)
    return found


def as_deployed(
    client: Client, rollout: Rollout, results: Sequence[Result], changes: Sequence[Change]
) -> list[Result]:
    """Each result with the protocol that its group is to run."""
    describe, shown = cache(partial(as_found, show=partial(key_report, client))), []
    for result, change in zip(results, changes, strict=False):
        bundle = None if change.state == "blocked" else rollout.deployed(change.folder)
        if bundle and (network := result.group.network):
            running = {(plan.ranks, plan.source) for plan in as_nodes(bundle, network)}
            if running != {(plan.ranks, plan.source) for plan in result.plans}:
                result = replace(
                    result, deployed_plans=as_plans(bundle, network, partial(key_report, client))
                )
        elif bundle and not (result.winner and result.winner.source == bundle.source):
            result = replace(result, deployed=describe(bundle))
        shown.append(result)
    return shown
