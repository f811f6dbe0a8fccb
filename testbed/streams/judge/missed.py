"""Promise 2: `missed` is only for what a share has pushed out, at a member that had a reason to lag."""

from testbed.streams.judge.record import MISSED, need

FRAMING_BYTES, LEAST_BYTES = 64, 512  # that a share counts beside each payload, and at least


def judge(record):
    versions = record.versions()
    for folder in record.folders:
        if gaps := [event for event in folder.log if event.kind == MISSED]:
            had = {event.payload for event in folder.log}
            for gap in gaps:
                need(gap.origin, "missed", f"{gap.run.label} drops events before a prompt reader has them")
                if not record.has_lied(gap.origin):
                    _judge_gap(record, gap, had, versions)


def is_pushed_out(record, call, by, versions):
    """Whether the name has sent a share above the call in its lane. Unknown versions may be above it."""
    version = versions.get(call.payload, "")
    above = (
        other
        for other in record.calls.values()
        if (other.name, other.urgent) == (call.name, call.urgent) and other is not call and other.at <= by
        if versions.get(other.payload, "~") > version
    )
    sent = sum(max(len(other.payload) + FRAMING_BYTES, LEAST_BYTES) for other in above)
    return sent >= record.share or record.has_lied(call.name)


def _judge_gap(record, gap, had, versions):
    who = gap.run.label
    absent = [
        call
        for call in record.calls.values()
        if call.name == gap.origin and call.at <= gap.at and call.payload not in had
    ]
    known = [call for call in absent if gap.covers(call.name, versions.get(call.payload, ""))]
    unknown = [call for call in absent if call.payload not in versions]
    text = f"{who} counts {gap.count} of {gap.origin}, and lacks only {len(known + unknown)} in that range"
    need(0 < gap.count <= len(known + unknown), "missed", text)
    # The lanes share one counter, so the range may also span broadcasts of the lane that it is not about.
    lanes = [[call for call in known if call.urgent == urgent] for urgent in (False, True)]
    faults = [_find_fault(record, gap, calls, versions) for calls in lanes if calls]
    need(not faults or None in faults, "missed", faults and faults[0])


def _find_fault(record, gap, calls, versions):
    for at, call in enumerate(calls):
        is_lost = call.run.label in record.twins or record.has_forgotten_since(call.run.label, call.at)
        if at >= gap.count and is_lost and call.confirmed_at > gap.at:
            continue  # Where a stream's rest has died with its folder, nobody knows where the gap ends.
        text = f"{gap.run.label} misses {call}"
        if not is_pushed_out(record, call, gap.at, versions):
            return f"{text}, though less than a share has followed it"
        if record.is_peaceful(call.at, gap.at) and not _may_be_outrun(record, call):
            return f"{text}, with no fault since it was sent"
        if call.confirmed_at <= gap.at and _every_quorum_has_it(record):
            return f"{text}, though every quorum has it"
    return None


def _may_be_outrun(record, call):
    """An origin may not wait for a member on a slower link if a liar could play that part, nor may alarms."""
    faults = record.certificates[call.epoch or record.newest.number].faults
    return not record.has_even_links and (faults.has_liars or (call.urgent and faults.quorums_last))


def _every_quorum_has_it(record):
    """Of a confirmed broadcast, in a group in which nobody has deleted, lost or denied anything."""
    is_intact = record.is_roomy and not record.liars and not record.forgetting
    faults = record.newest.faults
    return is_intact and len(record.certificates) == 1 and not faults.has_liars
