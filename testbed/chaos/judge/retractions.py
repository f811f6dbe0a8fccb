"""The promise that a disputed or withdrawn protocol leaves every answer, and that nothing else does."""

from testbed.chaos.history import AtlasCall, RequestCall, Withdrawn
from testbed.chaos.judge.facts import Facts, as_written, in_answer, shown_in
from testbed.chaos.judge.findings import Finding


def disputed_protocols_leave(facts: Facts, finding: Finding) -> None:
    since = {mark.key: at for mark, at in facts.saved_at.items() if mark.outcome == "failed"}
    views = [(call.started, call.got) for call in facts.history.of(RequestCall) if call.got]
    views += [(facts.end.since, request) for request in facts.end.requests] if facts.end else []
    shown = [(at, found.key) for at, request in views for found in shown_in(request)]
    since |= {key: since[twin] for key, twin in facts.made_from.items() if twin in since}
    views += [(call.started, call.got) for call in facts.plan_calls if call.got]
    shown += [(at, plan.key) for at, request in views for plan in request.plans]
    planned = {(request.id, plan.key) for _, request in views for plan in request.plans}
    for call in facts.history.of(AtlasCall):
        shown += (
            [(call.started, one.key) for cell in call.got.cells for one in cell.front] if call.got else []
        )
    for at, key in shown:
        if since.get(key, at) < at:
            finding.breaches.append(f"{key[:16]} was disputed at {since[key]:.3f}, and shown at {at:.3f}")

    retracted = [
        (request, request.answer) for _, request in views if request.answer and request.answer.retracted
    ]
    listed = {(one.key, name) for one in facts.end.alarms for name in one.requests} if facts.end else None
    for request, answer in retracted:
        first = facts.answered.get(request.id, request).answer or answer
        kept = [found.key for found in first.protocols if found.key not in answer.retracted]
        whole = kept == [found.key for found in answer.protocols]
        finding.demand(whole, f"request {request.id} has lost or gained more than it calls retracted")
        for key in answer.retracted:
            held = key in (*first.retracted, *(found.key for found in in_answer(first)))
            held &= not request.question.is_on_network or (request.id, key) in planned
            finding.demand(
                held and key in facts.contradicted, f"request {request.id} retracts {key[:16]} needlessly"
            )
            told = listed is None or (key, request.id) in listed
            finding.demand(told, f"no alarm says that request {request.id} was given {key[:16]}")
    finding.rests_on(len(retracted), "readings of a retracted answer", 5)
    for withdrawn in facts.history.of(Withdrawn):
        _all_have_left(facts, finding, withdrawn)


def _all_have_left(facts: Facts, finding: Finding, withdrawn: Withdrawn) -> None:
    """Every proof of the run rests on that build, and no worker has another."""
    after, told = {request.id: request for request in withdrawn.requests}, withdrawn.withdrawal.requests
    for before in facts.end.requests if facts.end else ():
        name, now = before.id, after.get(before.id)
        finding.demand(not (now and shown_in(now)), f"request {name} is served on a withdrawn build's word")
        same = now and (not before.closed or as_written(now) == as_written(before))
        finding.demand(same, f"the withdrawal changed more of request {name} than it calls retracted")
        given = before.answer and before.answer.protocols
        finding.demand(name in told or not given, f"the withdrawal does not list request {name}")
    finding.demand(
        not any(cell.front for cell in withdrawn.atlas.cells), "the atlas shows a withdrawn build's proofs"
    )
    finding.rests_on(len(told), "answers that lost their build", 0)
