"""What programs that outlive their member's folder see: each event, and no command as a `delivery` twice."""

from math import inf

from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.record import DELIVERY, MISSED, REPLAYED, need, show

WITNESS_SECONDS = 3  # that a start may wait before it leaves its first whole receipt


def judge(record):
    for reading in record.readings:
        _judge_repeats(record, reading)
        _judge_rise(reading)
        last = None
        for session in reading.sessions:
            _judge_session(session, last)
            _judge_labels(record, session.events, session.at)
            _judge_commands(record, session)
            if session.after is None:
                last = None
            last = session.events[-1] if session.events else last
    for run in record.runs:
        _judge_labels(record, [event for event in run.folder.log if event.run is run], run.began)


def judge_at_rest(record, rest):
    for reading in record.readings:
        if reading.sessions and (run := reading.sessions[-1].run) in rest.runs:
            events = reading.events
            seen = {event.id for event in events}
            if record.is_roomy or all(event.origin for event in events):
                for event in run.folder.log:
                    is_given = event.kind == MISSED or event.id in seen or event.at > rest.since
                    need(is_given, "readers", f"a reader of {run.label} lacks {show(event.payload)}")


def _judge_repeats(record, reading):
    seen = set()
    for event in reading.events:
        if event.kind == DELIVERY and event.id in seen:
            text = f"a reader of {event.run.label} has had {show(event.payload)}, and gets it as a delivery"
            is_a_liars = event.payload in record.lies or record.calls[event.payload].run.label in record.liars
            is_believed = is_a_liars and not _all_knew_of(record, event)
            need(record.excuse(Excuse.LIAR_REPEATS, is_believed), "replayed", text)
        seen.add(event.id)


def _judge_rise(reading):
    """A folder's next event lies above all positions that it has given, even if the reader brings none."""
    seen, highest = set(), {}
    for session in reading.sessions:
        folder, who = session.run.folder, session.run.label
        for event in session.events:
            top, known = highest.get(folder, 0), (folder, _identity(event))
            is_right = event.position > top or event.origin is None or known in seen
            need(is_right, "positions", f"a reader of {who} falls from {top} to {event.position}")
            highest[folder] = max(top, event.position)
            seen.add(known)


def _all_knew_of(record, event):
    """Whether every other correct member had the broadcast when the process began, and still has it."""
    began, epoch = event.run.began, int(event.version[1:9], 16)
    others = record.newest.roster - record.liars.keys() - {event.run.label}
    had = {
        each.run.label
        for folder in record.folders
        for each in folder.log
        if each.id == event.id and each.at < began and not record.has_forgotten_since(each.run.label, each.at)
    }
    return epoch == record.newest.number and others <= had - record.twins


def _judge_session(session, last):
    """A session is a piece of its folder's log. With a position, it begins just after the `last` event."""
    who, log = session.run.label, session.run.folder.log
    if session.refused and last:
        need(last.run.folder is not session.run.folder, "positions", f"{who} refuses its own position")
    identities = [_identity(event) for event in log]
    places, position = range(len(log)), session.after or 0  # where the next event may be
    if session.after is not None and last and last.origin:
        places = [at + 1 for at, identity in enumerate(identities) if identity == _identity(last)]
        need(places, "positions", f"{who} takes a position that another folder gave out")
    for event in session.events:
        need(event.position > position, "positions", f"a reader of {who} goes back to {event.position}")
        position = event.position
        if event.origin is None:
            places = range(len(log))
        else:
            places = [at + 1 for at in places if identities[at : at + 1] == [_identity(event)]]
            need(places, "readers", f"a reader of {who} gets {show(event.payload) or 'a gap'} out of turn")


def _has_left(record, call, by):
    """Whether a certificate has removed its origin's name. A new key under that name changes nothing."""
    later = (terms for terms in record.certificates.values() if terms.number > call.epoch and terms.at <= by)
    return any(not terms.seats([call.name]) for terms in later)


def _identity(event):
    return event.id or (event.origin, event.version, event.last)


def _was_sent_alone(record, call, rested, met):
    """Whether it is an alarm from a lost folder's successor, in whose quorum nobody has met the reader."""
    faults = record.certificates[call.epoch or record.newest.number].faults
    knowing = {run.label for run in met if not record.has_forgotten_since(run.label, rested)}
    is_alone = faults.is_quorum(faults.roster - knowing | {call.run.label})
    has_rested = any(call.run in runs for at, runs in record.rests if at <= call.at)
    return call.is_alarm and is_alone and record.has_forgotten(call.name) and not has_rested


def _judge_labels(record, events, opened):
    """A broadcast is no history if its origin's key had met this reader's process at a rest before."""
    for event in events:
        call = record.calls.get(event.payload)
        if event.kind != REPLAYED or not call or _has_left(record, call, event.at):
            continue
        for at, runs in record.rests:
            is_known = any(run.label == call.run.label for run in runs)
            has_met = opened <= at <= call.at and event.run in runs and (is_known or call.run in runs)
            need(
                not has_met
                or record.excuse(Excuse.STOLEN, call.run.label in record.liars)
                or record.excuse(Excuse.LONE_ALARM_IS_REPLAYED, _was_sent_alone(record, call, at, runs))
                or record.excuse(
                    Excuse.REPLAYED_BESIDE_A_COPY, any(map(record.runs_twice, (call.run, event.run)))
                ),
                "replayed",
                f"{event.run.label} calls {call} replayed, which is new",
            )


def _judge_commands(record, session):
    """A command that was sent after all earlier runs had ended is new, if enough witnesses are in reach."""
    run, faults = session.run, record.newest.faults
    earlier = [each for each in record.runs if each.label[0] == run.label[0] and each is not run]
    ended = max((each.ended for each in earlier if each.began < run.ended), default=inf)
    by = ended - WITNESS_SECONDS
    rested, present = next((rest for rest in reversed(record.rests) if rest[0] <= by), (0, ()))
    if ended == inf or rested < record.newest.at or not any(each in present for each in earlier):
        return
    logged = {event.id: event for event in run.folder.log if event.run is run}
    for event in session.events:
        call = record.calls.get(event.payload)
        if event.kind == REPLAYED and call and call.expires and call.at > ended and event.id in logged:
            peers = logged[event.id].reach & {each.label for each in present} - record.twins
            witnesses = {label for label in peers if not record.has_forgotten_since(label, rested)}
            can_tell = faults.is_strong({run.label, *witnesses}) and len(faults.roster) > 2 * faults.most
            need(not can_tell, "replayed", f"{run.label} calls the command {call} replayed, which is new")
