"""The promise that faults never cost a right answer: each must be what a calm cluster could have given."""

from functools import cache
from functools import reduce as fold
from itertools import pairwise

from rbfoundry import api
from rbfoundry.chaos.history import RequestCall
from rbfoundry.chaos.judge.facts import Facts
from rbfoundry.chaos.judge.findings import Finding
from rbfoundry.check import check
from rbfoundry.core.accounts import Accounts, Reduction, Tally
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import lower_bound


def answers_are_right(facts: Facts, finding: Finding) -> None:
    asked_at: dict[str, float] = {}
    answered: dict[str, tuple[api.Request, api.Answer]] = {}
    known_at: dict[tuple[int, tuple[str, ...], int, int], float] = {}
    for call in facts.history.of(RequestCall):
        asked_at.setdefault(call.id, call.started)
        if request := call.got:
            for found in request.front:
                point = request.question.n, request.question.faults, found.messages, found.steps
                known_at.setdefault(point, call.ended)
            if request.answer:
                answered[call.id] = request, request.answer
    for name, (request, answer) in answered.items():
        question = request.question
        fitting = {
            (messages, steps): at
            for (n, faults, messages, steps), at in known_at.items()
            if (n, faults) == (question.n, question.faults) and _fits(question, messages, steps)
        }
        known_before = [cost for cost, at in fitting.items() if at < asked_at[name]]
        problem = _problem(question, answer, bool(known_before), bool(fitting))
        problem = problem or _false_claim(question, answer) or _shortfall(request, answer, known_before)
        finding.demand(problem is None, f"request {name} was answered {answer.outcome}, but {problem}")
    for (source, model), shown in facts.handed_out().items():
        finding.demand(not floodable(parse(source, model), model), f"{shown[0][0].key[:16]} is floodable")
    for done in facts.checks.values():
        calm, got = _calm(done.question), done.verdict or {}
        same = got["verdict"] == calm.outcome and (calm.outcome != "verified" or got["states"] == calm.states)
        if same and calm.accounts and calm.outcome == "verified":
            seen = _stored(Accounts.from_json(got["accounts"])) == _stored(calm.accounts)
            finding.demand(seen, f"check {done.id} stored other states than a calm run does")
        finding.demand(
            same,
            f"check {done.id} gave {got['verdict']} at {got['states']} states ({got['detail']}), "
            f"and a calm run gives {calm.outcome} at {calm.states}",
        )
    finding.rests_on(sum(answer.outcome == "found" for _, answer in answered.values()), "requests found", 2)
    finding.rests_on(sum(answer.outcome != "found" for _, answer in answered.values()), "other answers", 0)
    finding.rests_on(len(facts.checks), "checks", 2)
    finding.rests_on(
        sum(facts.faults(role) > 0 for role in ("replica", "coordinator", "worker")), "roles struck", 3
    )


def _fits(question: api.Question, messages: int, steps: int) -> bool:
    return messages <= question.budget and (question.max_steps is None or steps <= question.max_steps)


def _problem(question: api.Question, answer: api.Answer, known_before: bool, ever_known: bool) -> str | None:
    if answer.retracted:
        return "part of it was retracted"
    if (answer.outcome == "found") != bool(answer.protocols):
        return f"it holds {len(answer.protocols)} protocols"
    if answer.outcome == "impossible" and ever_known:
        return "another answer holds a protocol that fits it"
    if answer.outcome == "none-found" and known_before:
        return "a protocol that fits it was proven before it was asked"
    if not all(_fits(question, found.messages, found.steps) for found in answer.protocols):
        return "a protocol is over its bounds"
    if any(a.messages >= b.messages or a.steps <= b.steps for a, b in pairwise(answer.protocols)):
        return "one protocol beats another on both costs"
    faults = [model.fault for model in question.models()]
    if any([proof.fault for proof in found.proofs] != faults for found in answer.protocols):
        return "a protocol is not proven under each model"
    if any(
        len({parse(found.source, model) for model in question.models()}) > 1 for found in answer.protocols
    ):
        return "a text means another protocol under each model"
    return None


def _false_claim(question: api.Question, answer: api.Answer) -> str | None:
    least = lower_bound(question.models(), question.max_steps)
    if answer.lower_bound != least:
        return f"it states a lower bound of {answer.lower_bound}, and the theorems give {least}"
    if answer.outcome == "impossible" and least is not None and least <= question.budget:
        return f"the theorems allow {least} messages"
    for found in answer.protocols:
        if least is None or found.messages < least or found.optimal != (found.messages == least):
            return f"it holds {found.messages} messages (optimal: {found.optimal}) against a bound of {least}"
    if answer.simplest and not _fits(question, answer.simplest.messages, answer.simplest.steps):
        return "its simplest protocol is over its bounds"
    return None


def _shortfall(request: api.Request, answer: api.Answer, known_before: list[tuple[int, int]]) -> str | None:
    """An answer may be true, and still less than a calm cluster owes."""
    for messages, steps in known_before:
        if not any(found.messages <= messages and found.steps <= steps for found in answer.protocols):
            return f"it lacks {messages} messages in {steps} steps, which was proven before it was asked"
    if request.state == "cancelled":  # It holds what was known by then, and is owed no search.
        return None
    if answer.outcome != "found" and request.question.first:
        return "the recorder asks for the first protocol only where one is easy to find"
    settled = answer.outcome == "impossible" or any(found.optimal for found in answer.protocols)
    if not settled and request.effort.seconds < (request.question.seconds or 0):
        return f"it had only {request.effort.seconds:.2f} s of its search"
    return None


def _stored(accounts: Accounts) -> Tally:
    return fold(Tally.plus, (account.stored for account in accounts.ranges), Tally())


def _calm(question: api.CheckQuestion) -> Verdict:
    return _checked(question.source, Model.parse(question.n, question.fault), question.reduce)


@cache
def _checked(source: str, model: Model, reduce: str | None) -> Verdict:
    return check(parse(source, model), model, reduce=Reduction(reduce or Reduction.FULL))
