"""Promise 2: `missed` is only for what a share has pushed out, at a member that had a reason to lag."""

from testbed.streams.judge.events import may_split
from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.record import COUNTER_DIGITS, MISSED, need

FRAMING_BYTES, LEAST_BYTES = 64, 512  # that a share counts beside each payload, and at least
OPEN_END = "f" * (COUNTER_DIGITS - 1)


def judge(record):
    versions = record.versions()
    for folder in record.folders:
        if gaps := [event for event in folder.log if event.kind == MISSED]:
            had = {event.payload for event in folder.log}
            for gap in gaps:
                need(gap.origin, "missed", f"{gap.run.label} drops events before a prompt reader has them")
                _judge_gap(record, gap, had, versions)


def is_pushed_out(record, call, by, versions):
    """Whether the name has sent a share above the call in its lane. Unknown versions may be above it."""
    calls = [each for each in record.calls.values() if (each.name, each.urgent) == (call.name, call.urgent)]
    own = {
        each for each in calls[: calls.index(call)] if each.run is call.run or each in call.run.folder.calls
    }
    others = (each.payload for each in calls if each is not call and each not in own and each.at <= by)
    stream = record.stream_of(call)
    version = versions.get(call.payload, stream.order if stream else "")
    return _is_a_share(record, [*others, *_lies_of(record, call.name, by)], version, versions)


def _is_a_share(record, payloads, version, versions):
    above = (payload for payload in payloads if versions.get(payload, "~") > version)
    return sum(max(len(payload) + FRAMING_BYTES, LEAST_BYTES) for payload in above) >= record.share


def _lies_of(record, name, by):
    return [payload for payload, (label, at) in record.lies.items() if label[0] == name and at <= by]


def _judge_gap(record, gap, had, versions):
    who = gap.run.label
    absent = [
        call
        for call in record.calls.values()
        if call.name == gap.origin and call.at <= gap.at and call.payload not in had
    ]
    known = [call for call in absent if gap.covers(call.name, versions.get(call.payload, ""))]
    unknown = [call for call in absent if call.payload not in versions]
    lies = _lies_of(record, gap.origin, gap.at)
    if any(may_split(record, payload) for payload in lies):
        return  # A slot in which correct members differ is missed.
    if gap.last.endswith(OPEN_END) and _is_cut_off_by_force(record, gap, absent, lies):
        return
    sent = [call.payload for call in record.calls.values() if call.name == gap.origin and call.at <= gap.at]
    text = f"{who} misses a range of {gap.origin}, though less than a share has followed it"
    need(_is_a_share(record, [*sent, *lies], gap.version, versions), "missed", text)
    unknown += [payload for payload in lies if payload not in had]
    text = f"{who} counts {gap.count} of {gap.origin}, and lacks only {len(known + unknown)} in that range"
    need(0 < gap.count <= len(known + unknown), "missed", text)
    # The lanes share one counter, so the range may also span broadcasts of the lane that it is not about.
    lanes = [[call for call in known if call.urgent == urgent] for urgent in (False, True)]
    faults = [_find_fault(record, gap, calls, versions) for calls in lanes if calls]
    need(not faults or None in faults, "missed", faults and faults[0])


def _find_fault(record, gap, calls, versions):
    """A range that is open to its stream's end claims only its count. The rest is still due at a rest."""
    for call in calls[: gap.count] if gap.last.endswith(OPEN_END) else calls:
        text = f"{gap.run.label} misses {call}"
        if not is_pushed_out(record, call, gap.at, versions):
            return f"{text}, though less than a share has followed it"
        if record.is_peaceful(call.at, gap.at) and not _may_be_outrun(record, call, gap):
            return f"{text}, with no fault since it was sent"
        is_early = call.confirmed_at <= gap.at and not is_pushed_out(
            record, call, call.confirmed_at, versions
        )
        if is_early and _every_quorum_has_it(record):
            return f"{text}, though every quorum has it"
        if _is_within_reach(record, call, gap):
            return f"{text}, though enough correct members in its reach have it"
    return None


def _may_be_outrun(record, call, gap):
    """An origin may not wait for a slower link, or a folder that cannot vote, if a liar could feign it.

    That loses nothing until some member's history runs out.
    """
    terms = record.certificates[call.epoch or record.newest.number]
    is_slow = any(
        label == gap.run.label and begin <= gap.at and call.at <= end for label, begin, end in record.slow
    )
    return (
        (is_slow or gap.by_a_fault or not record.has_even_delays)
        and not record.is_roomy
        and terms.faults.has_liars
    )


def _every_quorum_has_it(record):
    """Of a confirmed broadcast, in a group in which nobody has deleted, lost or denied anything."""
    is_intact = record.is_roomy and not record.liars and not record.forgetting
    faults = record.newest.faults
    return is_intact and len(record.certificates) == 1 and not faults.has_liars


def _is_within_reach(record, call, gap):
    """Whether an honest set of correct peers has delivered it, and none has had a reason to delete it."""
    skipped = {folder for folder in record.folders if any(event.kind == MISSED for event in folder.log)}
    holders = {
        run.label
        for run in record.runs
        if run.label in gap.reach and run.began <= gap.at < run.ended and run.folder not in skipped
        if any(event.payload == call.payload and event.at < gap.at for event in run.folder.log)
    } - {*record.liars, *record.twins}
    return record.is_roomy and all(terms.faults.is_honest(holders) for terms in record.certificates.values())


def _is_cut_off_by_force(record, gap, absent, lies):
    """Whether a forced closing has lost some of it. A liar may name predecessors that it has never signed."""
    epoch = int(gap.version[1:9], 16)
    most = sum(call.epoch in (0, epoch) for call in absent)  # A crash may have swallowed an `accepted`.
    is_lost = lies or (any(call.epoch == epoch for call in absent) and 0 < gap.count <= most)
    return record.excuse(Excuse.FORCED, record.forced_at(epoch) <= gap.at and is_lost)
