"""Promise 1, as far as it holds at all times: nothing is forged, split or handed over twice."""

from math import inf

from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.record import EXPIRED, MISSED, need, show


def judge(record):
    by_id, by_payload = {}, {}
    for folder in record.folders:
        ids, position = set(), 0
        for event in folder.log:
            who, what = event.run.label, show(event.payload)
            need(event.position > position, "positions", f"{who} goes from {position} to {event.position}")
            position = event.position
            if event.kind == MISSED:
                continue
            need(event.id not in ids, "once", f"one folder of {who} has {what} twice")
            ids.add(event.id)
            need((event.kind == EXPIRED) == event.overdue, "expiry", f"{who} has {what} as {event.kind}")
            _judge_source(record, event)
            first = by_id.setdefault(event.id, event)
            if (first.payload, first.version) != (event.payload, event.version):
                text = f"{first.run.label} has {show(first.payload)} and {who} has {what} under one id"
                need(may_split(record, first.payload) or may_split(record, event.payload), "split", text)
            if event.payload in record.calls:
                first = by_payload.setdefault(event.payload, event)
                need(first.id == event.id, "once", f"{what} has two ids")


def may_split(record, payload):
    """Whether this is a lie in a slot that had more liars than its model allows, if old images count."""
    if payload not in record.lies:
        return False
    liars = {*record.liars, *record.second_votes.get(payload, ())}
    epochs = [terms for terms in record.certificates.values() if record.lies[payload][0] in terms.roster]
    if record.excuse(Excuse.BEYOND_THE_MODEL, any(terms.number in record.broken for terms in epochs)):
        return True
    unsaved = [terms for terms in epochs if not terms.faults.has_a_member_to_spare]
    is_too_many = payload in record.second_votes and not all(terms.faults.allow(liars) for terms in unsaved)
    return record.excuse(Excuse.IMAGE_VOTES_TWICE, is_too_many)


def _judge_source(record, event):
    who, what = event.run.label, show(event.payload)
    if call := record.calls.get(event.payload):
        need(call.name == event.origin, "forged", f"{who} has {call} as {event.origin}'s")
        need(call.refused_at == inf, "refused", f"{who} has {call}, which was refused")
        need(call.id in (None, event.id), "ids", f"{who} has {call} under another id than its origin gave")
        return
    label, at = record.lies.get(event.payload, ("?", inf))
    need(label[0] == event.origin, "forged", f"{who} has {what}, which {event.origin} has never signed")
    is_in_time = at < record.retired.get(label, inf)
    need(is_in_time, "forged", f"{who} has {what}, which {label} signed after its epochs had closed")
