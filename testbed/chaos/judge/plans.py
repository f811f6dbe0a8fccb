"""The promise about requests on networks. Promise 6 covers that none is lost or changes its answer."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Any

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges
from rbfoundry.recheck import recheck_plan
from testbed.chaos.defects import FAULTY_BUILDS
from testbed.chaos.history import Answered, AtlasCall, PlansCall, Restored, Withdrawn
from testbed.chaos.judge.facts import Facts, about_signatures, as_written
from testbed.chaos.judge.findings import Finding

DRILLS = 8000
WORTH_A_CHANGE = 0.95

_Held = dict[Problem, dict[Charges, float]]
"""For each origin on each network, when a plan with these charges was first shown."""


def plans_are_right(facts: Facts, finding: Finding) -> None:
    calls = facts.history.of(PlansCall)
    views = [call.got for call in calls if call.got]
    held: _Held = defaultdict(dict)
    open_at: dict[str, float] = {}
    for call in calls:
        if call.id not in open_at or (call.got and not call.got.closed):
            open_at[call.id] = call.started
        if call.got:
            lasting = tuple(plan for plan in call.got.plans if plan.key not in facts.contradicted)
            for origin, charges in _charges(replace(call.got, plans=lasting)).items():
                held[origin][charges] = min(call.ended, held[origin].get(charges, math.inf))
    for request in views:
        finding.breaches += (f"request {request.id}: {wrong}" for wrong in _in_plans(request))
    answered = {request.id: request for request in reversed(views) if request.closed}
    for name, request in answered.items():
        finding.breaches += (f"request {name}: {wrong}" for wrong in _in_answer(request, held, open_at[name]))
    keys = {plan.key for request in views for plan in request.plans}
    for atlas in (call.got for call in facts.history.of(AtlasCall) if call.got):
        keys |= {point.key for one in atlas.networks for front in one.fronts for point in front.plans}
    for key in keys - facts.passes if facts.end else ():
        finding.breaches.append(f"the pass for {key[:16]} was handed out, and is not saved")
    _tariffs_lose_nothing(facts, finding)
    _runs_are_shared(facts, finding, views)
    _doubted_plans_leave(facts, finding)
    for one in facts.history.of(Answered):
        finding.breaches += (f"after the {one.after}: {wrong}" for wrong in _after_a_setback(one))
    finding.rests_on(len(facts.history.of(Answered)), "answers after setbacks", 0)
    finding.rests_on(len(keys), "plans shown")
    finding.rests_on(sum(bool(request.relies_on) for request in answered.values()), "signed answers")
    finding.rests_on(sum(map(_waits_for_run, answered.values())), "answers that waited for a live run")
    finding.rests_on(facts.faults("coordinator"), "faults of coordinators")
    finding.rests_on(facts.faults("worker"), "faults of workers")


def is_idly_uniform(question: api.Question) -> bool:
    """Of those that the recorder asks, whether its `uniform` could have no effect, so that it is refused."""
    return question.faults == ("byzantine:1,uniform",)


def _charges(request: api.Request) -> dict[Problem, Charges]:
    problem = request.question.problem()
    return {problem.from_origin(p.origin): Charges(p.price, p.delay, p.most_sends) for p in request.plans}


def _waits_for_run(request: api.Request) -> bool:
    question = request.question
    return request.state == "done" and bool(request.plans) and not question.first and question.seconds != 0


def _in_plans(request: api.Request) -> Iterator[str]:
    question, problem = request.question, request.question.problem()
    asked = [name for name in problem.ranks if name in (question.origins or problem.ranks)]
    if [plan.ranks[0] for plan in request.plans] != [name for name in asked if name not in request.unserved]:
        yield "its plans and its unserved origins are not the origins that it asked for"
    yield from about_signatures(request)
    if is_idly_uniform(question):
        yield "it was taken, though no plan would be held to its `uniform`"
    installed = {(plan.source, plan.ranks) for plan in question.installed or ()}
    if any(plan.kept and (plan.source, plan.ranks) not in installed for plan in request.plans):
        yield "a plan is called kept, and is not installed"
    if not all(map(question.limits.admit, _charges(request).values())):
        yield "a plan is over its limits"
    for plan in request.plans:
        stated = "verified", plan.key, plan.price, plan.delay, plan.most_sends, plan.messages, plan.steps
        if stated != (true := _decided(plan.source, plan.ranks, problem)):
            yield f"the plan from {plan.origin} is said to be {stated}, and re-checks as {true}"
        least = request.lower_bounds.get(plan.origin)
        if least is None or plan.price < least or plan.optimal != (plan.price == least):
            yield f"a price of {plan.price} (optimal: {plan.optimal}) against a bound of {least}"
        if (run := plan.proof.live) is None:
            if _waits_for_run(request):
                yield "it was answered with plans that no run had confirmed"
        elif run.outcome != "confirmed":
            yield f"the live run in {run.folder} on {run.worker}: {run.report}"
        elif run.report["prices"] != {one.origin: one.price for one in request.plans}:
            yield f"its live run counted other origins or prices: {run.report['prices']}"
        elif (
            run.report["placements_covered"] != len(problem.adversary.placements)
            or run.report["drills"] < DRILLS
        ):
            yield "its live run was confirmed without all its drills"
        elif _has_a_fork_from_nowhere(run.report):
            yield "its live run names a fork, though no liar had a plan"


def _has_a_fork_from_nowhere(report: dict[str, Any]) -> bool:
    forked = [storm for storm in report["storms"] if "fork" in storm["faults"]]
    planned = [any(report["nodes"][liar] in report["prices"] for liar in storm["liars"]) for storm in forked]
    return not all(planned) or ("fork" in report["faults"] and not forked)


def _after_a_setback(answered: Answered) -> Iterator[str]:
    """The ledger has had sound plans for every origin from its first request on."""
    request, wrong = answered.request, list(_in_plans(answered.request))
    if answered.after == "faulty build":
        yield from ["its plans have no false cost, so its withdrawal tests nothing"] * (not wrong)
        return
    yield from wrong
    builds = {
        build for one in request.plans for build in (one.proof.checker_build, one.proof.rechecker_build)
    }
    if not builds.isdisjoint(FAULTY_BUILDS):
        yield "a plan is served on the faulty build's word"
    if any(set(faults) <= {"delay", "reordering"} for faults in answered.lies.values()):
        yield "its live run is confirmed, though a liar's log shows no lie"
    if answered.is_new and request.unserved:
        if answered.after != "failing pricing":
            yield f"{', '.join(request.unserved)} lost their plans"
        elif not any("pricing" in warning for warning in request.warnings):
            yield "it has no plans, and does not say that their pricing failed"


@cache
def _decided(source: str, ranks: tuple[str, ...], problem: Problem) -> tuple[object, ...]:
    try:
        adversary = problem.ranked(ranks).adversary
        protocol = parse(source, adversary, may_be_signed=problem.signed)
    except InputError as error:
        return (str(error),)
    said = recheck_plan(source, problem.network_text, problem.faults, ranks, None)
    outcome = "floodable" if floodable(protocol, adversary) else said.outcome
    costs = said.price, said.delay, said.most_sends, said.messages, said.steps
    return outcome, key_of(protocol, adversary), *costs


def _in_answer(request: api.Request, held: _Held, written_after: float) -> Iterator[str]:
    question, answer, own = request.question, request.answer, _charges(request)

    def rank(charges: Charges) -> tuple[int, int]:
        price, delay = charges.price, charges.delay or 0
        return (delay, price) if question.prefer == "fastest" else (price, delay)

    if answer is None or answer.retracted or (answer.outcome == "found") == bool(request.unserved):
        yield f"its answer is {answer}, with {len(request.unserved)} unserved origins"
        return
    if request.state == "done" and request.unserved and question.seconds != 0 and not any(question.limits):
        yield "the recorder asks without limits only where a plan is easy to find"
    if answer.outcome == "impossible" and "(theorem " not in (answer.reason or ""):
        yield "it is impossible by no theorem"
    for name in request.lower_bounds:
        origin = question.problem().from_origin(name)
        known = {charges: at for charges, at in held[origin].items() if question.limits.admit(charges)}
        earlier = [rank(charges) for charges, at in known.items() if at < written_after]
        if answer.outcome == "impossible":
            if known and name == answer.origin:
                yield f"it is called impossible, though {name} has a plan within its limits"
        elif earlier and (origin not in own or question.prefer != "simplest"):
            plan = next((plan for plan in request.plans if plan.origin == name), None)
            if plan is None or _beats(min(earlier), rank(own[origin]), plan.kept):
                yield f"{name} got {own.get(origin)}, though the ledger held {min(earlier)}"


def _beats(rival: tuple[int, ...], own: tuple[int, ...], is_installed: bool) -> bool:
    return rival[0] <= WORTH_A_CHANGE * own[0] if is_installed else rival < own


def _tariffs_lose_nothing(facts: Facts, finding: Finding) -> None:
    """An answer is as good as any plan that its design was given before it was asked, at today's prices.

    A signed one is also as good as the plans of the unsigned design.
    """
    given: dict[object, dict[tuple[str, tuple[str, ...]], float]] = defaultdict(dict)
    asked_at, judged, compared = dict[str, float](), set[str](), 0
    for call in facts.plan_calls:
        asked_at.setdefault(call.id, call.started)
        if (request := call.got) is None or request.state != "done" or call.id in judged:
            continue
        judged.add(call.id)
        question, problem = request.question, request.question.problem()
        plans = {plan.origin: plan for plan in request.plans}
        design, unsigned = (
            given[problem.faults, problem.ranks, signed] for signed in (problem.signed, False)
        )
        for (source, ranks), at in (design | unsigned).items():
            if at >= asked_at[call.id] or ranks[0] not in request.lower_bounds:
                continue
            match _decided(source, ranks, problem):
                case ("verified", _, int(price), int(delay), int(sends), _, _) if question.limits.admit(
                    Charges(price, delay, sends)
                ):
                    compared, own = compared + 1, plans.get(ranks[0])
                    rival = _rank(question, price, delay, source)
                    finding.demand(
                        own
                        and not _beats(rival, _rank(question, own.price, own.delay, own.source), own.kept),
                        f"request {call.id}: {ranks[0]} has lost a plan that it had, which now ranks {rival}",
                    )
        for plan in (plan for plan in request.plans if plan.key not in facts.contradicted):
            design.setdefault((plan.source, plan.ranks), call.ended)
    finding.rests_on(compared, "plans compared with earlier ones")


def _rank(question: api.Question, price: int, delay: int, source: str) -> tuple[int, int]:
    by_preference = {"fastest": (delay, price), "simplest": (len(source.splitlines()), price)}
    return by_preference.get(question.preference, (price, delay))


def _runs_are_shared(facts: Facts, finding: Finding, views: list[api.Request]) -> None:
    folders: dict[object, str] = {}
    for request in views:
        if request.plans and (run := request.plans[0].proof.live):
            answer = request.question.problem(), *((plan.source, plan.ranks) for plan in request.plans)
            same = folders.setdefault(answer, run.folder) == run.folder
            finding.demand(same, f"request {request.id} had its own run of plans that had been run")
    for request in facts.end.requests if facts.end else ():
        ran = all(plan.proof.live for plan in request.plans)
        finding.demand(ran, f"the plans of request {request.id} were never run")
    finding.rests_on(len(folders), "live runs")


def _doubted_plans_leave(facts: Facts, finding: Finding) -> None:
    """Promise 16 holds a withdrawal to changing nothing else in a request."""
    for withdrawn in facts.history.of(Withdrawn):
        for request in withdrawn.requests:
            finding.demand(not request.plans, f"request {request.id} has plans on a withdrawn build's word")
        for request in facts.end.requests if facts.end else ():
            told = request.id in withdrawn.withdrawal.requests or not (request.closed and request.plans)
            finding.demand(told, f"the withdrawal does not list request {request.id}")
        listed = any(front.plans for one in withdrawn.atlas.networks for front in one.fronts)
        finding.demand(not listed, "the atlas shows a withdrawn build's plans")
    for backup in facts.history.of(Restored):
        restored = {request.id: request for request in backup.requests}
        for request in backup.requests:
            finding.demand(not request.plans, f"request {request.id} has unproved plans after a restore")
        for call in facts.history.of(PlansCall):
            if call.got and call.ended < backup.since:
                now = restored.get(call.id)
                same = now and (not call.got.closed or as_written(now) == as_written(call.got))
                finding.demand(same, f"request {call.id} was not restored as it was saved")
