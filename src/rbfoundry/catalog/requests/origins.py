"""Turns a question into the command that saves it. On a network that may compute for seconds."""

from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Submit
from rbfoundry.catalog.records import Order, Origin, Origins, Prepared, aim_of, plan_digest
from rbfoundry.check import build_id
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.canonical import key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.fit import misfit
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import floors, least_delay, lowest_price
from rbfoundry.language.refusal import Refusal, impossible_plans
from rbfoundry.language.tariff import Limits


def origins_of(question: api.Question, problem: Problem) -> list[Problem]:
    """Those that were asked for, in the file's order. Raises InputError."""
    asked = {problem.from_origin(name) for name in dict.fromkeys(question.origins or ())}
    return [one for one in problem.origins() if one in asked or not asked]


def submission(request_id: str, engineer: str, question: api.Question) -> Submit:
    """Raises InputError."""
    made = prepared(question)
    question = replace(question, n=made.n, faults=made.faults)
    return Submit(request_id, engineer, question, made.impossible, made.origins)


def prepared_or_refused(question: api.Question) -> Prepared | str:
    try:
        question.require_askable()
        return prepared(question)
    except InputError as error:
        return str(error)


def prepared(question: api.Question) -> Prepared:
    """Raises InputError."""
    if not question.is_on_network:
        return Prepared(question.n, question.faults, question.why_impossible())
    problem, limits = question.askable_problem(), question.limits
    origins, warnings = origins_of(question, problem), problem.warnings
    installed = _fitting(question, problem, warnings)
    refusal, each = refusal_of(origins, limits), []
    for one in origins:
        nodes, like = one.identity.ranks, _first_alike(_Shaped(_shape(one), one))
        kept: tuple[str, Order] | None = None
        if plan := installed.get(nodes[0]):
            adversary = problem.ranked(plan.ranks).adversary
            key = key_of(parse(plan.source, adversary, may_be_signed=problem.signed), adversary)
            kept = plan_digest(key, plan.source), tuple(map(nodes.index, plan.ranks))
        bound = lowest_price(like, limits.max_delay, limits.max_sends) if refusal else floors(like).price
        delay = least_delay(like) if question.prefer == "fastest" and bound is not None else 0
        each.append(Origin(like.id, nodes, bound, kept, least_delay=delay))
    unasked = tuple(
        Origin(one.id, one.identity.ranks, None) for one in problem.origins() if one not in origins
    )
    reason, ruled_out = (refusal.reason, refusal.origin) if refusal else (None, None)
    return Prepared(
        problem.n,
        problem.faults,
        reason,
        Origins(
            tuple(each),
            problem.ranks,
            tuple(warnings),
            ruled_out,
            unasked=unasked,
            assumes=problem.assumption,
            build=build_id(),
            aim=aim_of(question),
            design=problem.design,
        ),
    )


def refusal_of(origins: Sequence[Problem], limits: Limits) -> Refusal | None:
    """As `impossible_plans`, but if there is none, the theorems are applied to one of each kind of origin."""
    is_refused = any(_is_refused(_first_alike(_Shaped(_shape(one), one)), limits) for one in origins)
    return impossible_plans(origins, *limits) if is_refused else None


@dataclass(frozen=True)
class _Shaped:
    shape: Hashable
    problem: Problem = field(compare=False)


def _shape(problem: Problem) -> Hashable:
    """All that a problem's id and bounds depend on. It holds no node's name."""
    network, (digest, nodes) = problem.network, problem.identity

    def unnamed(sets: Iterable[int]) -> frozenset[frozenset[int]]:
        return frozenset(frozenset(map(nodes.index, network.names(one))) for one in sets)

    units = (unnamed(term.units) for model in problem.adversary.models for term in model.terms if term.domain)
    return digest, problem.signed, problem.faults, unnamed(network.sites.values()), tuple(units)


@lru_cache(maxsize=2048)
def _first_alike(shaped: _Shaped) -> Problem:
    """The first problem of that shape that this process met. The theorems are applied only to that one."""
    return shaped.problem


@lru_cache(maxsize=2048)
def _is_refused(problem: Problem, limits: Limits) -> bool:
    least = lowest_price(problem, limits.max_delay, limits.max_sends)
    return least is None or (limits.budget is not None and limits.budget < least)


def _objection(plan: api.InstalledPlan, problem: Problem) -> str | None:
    adversary = problem.ranked(plan.ranks).adversary
    protocol = parse(plan.source, adversary)
    if protocol.signed and not problem.signed:
        return "it is signed, and this request is not, or has no liars"
    return "it is floodable" if floodable(protocol, adversary) else None


def _fitting(question: api.Question, problem: Problem, warnings: list[str]) -> dict[str, api.InstalledPlan]:
    """The installed plans that could be kept, by origin. Each of the others gets a warning."""
    fitting, seen = {}, set()
    for plan in question.installed or ():
        if not plan.ranks or plan.ranks[0] in seen:
            raise InputError("expected ranks for each installed plan, and one plan at most from each origin")
        seen.add(origin := plan.ranks[0])
        try:
            found = misfit(plan.source, plan.ranks, problem)
        except InputError as error:
            raise InputError(f"the installed plan from {origin[:64]}: {error}") from None
        if why := (found.detail if found else _objection(plan, problem)):
            warnings.append(f"The installed plan from {origin[:64]} cannot be kept: {why}.")
        else:
            fitting[origin] = plan
    return fitting
