"""The promise that a disputed protocol leaves every answer for good, and that nothing else does."""

from rbfoundry.chaos.history import AtlasCall, RequestCall
from rbfoundry.chaos.judge.facts import Facts, in_answer, shown_in
from rbfoundry.chaos.judge.findings import Finding


def disputed_protocols_leave(facts: Facts, finding: Finding) -> None:
    since = {mark.key: at for mark, at in facts.saved_at.items() if mark.outcome == "failed"}
    views = [(call.started, call.got) for call in facts.history.of(RequestCall) if call.got]
    views += [(facts.end.since, request) for request in facts.end.requests] if facts.end else []
    shown = [(at, found.key) for at, request in views for found in shown_in(request)]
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
            finding.demand(
                held and key in facts.contradicted, f"request {request.id} retracts {key[:16]} needlessly"
            )
            told = listed is None or (key, request.id) in listed
            finding.demand(told, f"no alarm says that request {request.id} was given {key[:16]}")
    finding.rests_on(len(retracted), "readings of a retracted answer", 5)
