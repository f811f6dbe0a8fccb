"""The promise that faults never cost a right answer: each must be what a calm cluster could have given."""

from functools import cache
from functools import reduce as fold
from itertools import pairwise

from rbfoundry import api
from rbfoundry.check import check
from rbfoundry.core.accounts import Accounts, Reduction, Tally
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.parse import parse
from testbed.chaos.judge import textbook
from testbed.chaos.judge.claims import meets_the_bounds
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding


def answers_are_right(facts: Facts, finding: Finding) -> None:
    for name, request in facts.answered.items():
        problem = _problem(request, request.answer) if request.answer else "it has no answer"
        finding.demand(problem is None, f"request {name} is {request.state}, but {problem}")
    for done in facts.checks.values():
        asked, got = done.question, done.verdict or {}
        (model,) = asked.problem().thresholds
        known, calm = textbook.outcome(asked.source, model), _calm(asked.source, model, asked.reduce)
        finding.demand(known in (None, got["verdict"]), f"check {done.id} is known to be {known}")
        same = got["verdict"] == calm.outcome and (calm.outcome != "verified" or got["states"] == calm.states)
        if same and calm.accounts and calm.outcome == "verified":
            seen = _stored(Accounts.from_json(got["accounts"])) == _stored(calm.accounts)
            finding.demand(seen, f"check {done.id} stored other states than a calm run does")
        finding.demand(
            same,
            f"check {done.id} gave {got['verdict']} at {got['states']} states ({got['detail']}), "
            f"and a calm run gives {calm.outcome} at {calm.states}",
        )
    found = sum(bool(request.front) for request in facts.answered.values())
    finding.rests_on(found, "requests found", 2)
    finding.rests_on(len(facts.answered) - found, "other answers", 0)
    finding.rests_on(len(facts.checks), "checks", 2)
    finding.rests_on(
        sum(facts.faults(role) > 0 for role in ("replica", "coordinator", "worker")), "roles struck", 3
    )


def _problem(request: api.Request, answer: api.Answer) -> str | None:
    """An answer may be true, and still less than a calm cluster owes."""
    question = request.question
    if answer.retracted:
        return "part of it was retracted"
    if (answer.outcome == "found") != bool(answer.protocols):
        return f"it is {answer.outcome} with {len(answer.protocols)} protocols"
    if not all(question.admits(found.messages, found.steps) for found in answer.protocols):
        return "a protocol is over its bounds"
    if any(a.messages >= b.messages or a.steps <= b.steps for a, b in pairwise(answer.protocols)):
        return "one protocol beats another on both costs"
    if request.state == "cancelled":  # It holds what was known by then, and is owed no search.
        return None
    if answer.outcome != "found" and question.first:
        return "the recorder asks for the first protocol only where one is easy to find"
    if answer.outcome == "none-found" and question.seconds is None and not answer.searched.cpu_seconds:
        return "nothing was found, and nothing was searched"
    if answer.outcome == "none-found" and question.seconds is None and textbook.fits(question):
        return "nothing was found, though a textbook protocol fits"
    optimal = meets_the_bounds(answer.protocols, question)
    if not optimal and request.effort.seconds < (question.seconds or 0):
        return f"it had only {request.effort.seconds:.2f} s of its search"
    if answer.outcome == "none-found" and request.effort.cpu_seconds < 0.79 * (question.seconds or 0):
        return f"it found none in only {request.effort.cpu_seconds:.2f} CPU-seconds"
    return None


def _stored(accounts: Accounts) -> Tally:
    return fold(Tally.plus, (account.stored for account in accounts.ranges), Tally())


@cache
def _calm(source: str, model: Model, reduce: str | None) -> Verdict:
    return check(parse(source, model), model, reduce=Reduction(reduce or Reduction.FULL))
