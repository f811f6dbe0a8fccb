"""The promise about offered protocols and preferences. Promises 15 and 17 cover that no winner is beaten."""

from collections import Counter
from collections.abc import Iterator

from rbfoundry import api
from testbed.chaos.history import PlansCall, RequestCall
from testbed.chaos.judge import textbook
from testbed.chaos.judge.facts import Facts, in_answer, shown_in
from testbed.chaos.judge.findings import Finding


def steering_is_obeyed(facts: Facts, finding: Finding) -> None:
    done = [request for request in facts.answered.values() if request.state == "done"]
    for request in facts.answered.values():
        finding.breaches += (f"request {request.id}: {wrong}" for wrong in _in_winner(request))
    for request in done:
        finding.breaches += (f"request {request.id}: {wrong}" for wrong in _in_offers(facts, request))
    offered_for = {request.question.n for request in facts.requests if request.question.offered}
    for request in facts.requests:
        finding.demand(
            not request.closed or request.offers == facts.answered[request.id].offers,
            f"request {request.id} has changed what came of its offers",
        )
        if facts.end and request.question.n not in offered_for:
            marked = any(found.offered for found in shown_in(request))
            finding.demand(not marked, f"request {request.id} shows as offered what nobody offered")
    plans = {call.id: call.got for call in facts.history.of(PlansCall) if call.got and call.got.closed}
    for request in (call.got for call in facts.plan_calls if call.got and call.got.state == "done"):
        # On a network, the recorder offers a plan that it was given, and an unreadable file.
        known = [(one.name, one.name == "right.rbp") for one in request.question.offered or ()]
        said = [(one.name, one.outcome == "proven" and one.key is not None) for one in request.offers]
        finding.demand(said == known, f"request {request.id}: its offered plans came back {request.offers}")
    repeats = Counter(
        call.id for call in facts.history.of(RequestCall) if call.question and call.got and call.got.offers
    )
    finding.rests_on(repeats.total() - len(repeats), "offers sent again")
    finding.rests_on(sum(bool(r.offers) for r in plans.values()), "answers to offered plans", 0)
    finding.rests_on(sum(plan.kept for r in plans.values() for plan in r.plans), "installed plans kept", 0)
    finding.rests_on(sum(bool(request.offers) for request in done), "answers to offers")
    finding.rests_on(sum(bool(r.front and r.question.prefer) for r in done), "answers with a preference")
    finding.rests_on(sum(bool(r.plans and r.question.prefer) for r in plans.values()), "on networks", 0)


def _in_winner(request: api.Request) -> Iterator[str]:
    question, answer = request.question, request.answer
    if not answer or not answer.protocols:
        return

    def rank(found: api.Found) -> tuple[int, int]:
        by_preference = {"fastest": (found.steps, found.messages), "simplest": (found.lines, found.messages)}
        return by_preference.get(question.preference, (found.messages, found.steps))

    fitting = [found for found in in_answer(answer) if question.admits(found.messages, found.steps)]
    best = min(map(rank, fitting), default=None)
    if not any(found.key == answer.winner_key and rank(found) == best for found in fitting):
        yield f"its winner is not the {question.preference} of its protocols"


def _in_offers(facts: Facts, request: api.Request) -> Iterator[str]:
    """The recorder offers only Bracha's protocol, a wrong one and an unreadable one, under one model."""
    question, answer = request.question, request.answer
    offered = question.offered or ()
    if [result.name for result in request.offers] != [one.name for one in offered]:
        yield f"it offered {len(offered)} protocols, and was answered with results for {len(request.offers)}"
        return
    for one, result in zip(offered, request.offers, strict=True):
        known = textbook.outcome(one.source, question.models()[0]) or "unreadable"
        # Once the right one is proven, the wrong one costs the same and need not be checked.
        is_beaten = known == "failed" and any(other.source == textbook.RIGHT for other in offered)
        if result.outcome not in (known.replace("verified", "proven"), *["beaten"] * is_beaten):
            yield f"{one.name} is known to be {known}, and came back {result.outcome}: {result.detail}"
        if result.outcome != "proven":
            continue
        if facts.end and result.key not in facts.passes:
            yield f"{one.name} is called proven, and has no saved pass"
        front = answer.protocols if answer else ()
        if textbook.fits(question) and not any(textbook.is_matched_by(f, question.n) for f in front):
            yield f"its answer is worse than {one.name}, which it offered"
