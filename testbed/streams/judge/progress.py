"""What must have happened once the network has worked for a while, whether or not the origins have paused."""

from math import inf

from testbed.streams.judge.events import may_split
from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.missed import is_pushed_out
from testbed.streams.judge.record import MISSED, need, show


def judge(record, rest):
    members = [run for run in rest.runs if run.label in record.newest.roster]
    for run in members:
        epoch = rest.healths[run.label].epoch
        need(epoch == record.newest.number, "change", f"{run.label} stays in epoch {epoch}")
    _judge_same_set(record, rest, members)
    _judge_health(record, rest, members)
    _judge_closing(record, rest, members)


def _uncovered(record, rest):
    """The last members of a site that is down. The proof counts them as crashed, so their slots may stall."""
    uncovered = record.newest.faults.uncovered(run.label for run in rest.runs)
    record.excuse(Excuse.HALF_DOWN_SITE, uncovered)
    return uncovered


def _judge_closing(record, rest, members):
    """Epochs close once all their seats' keys run or have exited, and removed members then exit."""
    newest, present = record.newest, {run.label for run in rest.runs}
    closed = max(rest.healths[run.label].closed for run in members)
    earlier = [terms for terms in record.certificates.values() if closed <= terms.number < newest.number]
    awaited = {record.seat_holder(label) for terms in earlier for label in terms.roster} - {None}
    awaited -= {run.label for run in record.runs if run.exited}
    is_lasting = newest.faults.is_lasting(present)
    can_drain = is_lasting and awaited <= present - _uncovered(record, rest)
    can_drain = can_drain and not _leaving_runs(record, rest, closed)
    need(not (earlier and can_drain), "closing", f"epoch {closed} stays open")
    for run in members:
        known = rest.healths[run.label].closed
        need(known == closed, "closing", f"{run.label} does not learn that epoch {known} is closed")
    for run in rest.runs:
        last = [terms for terms in record.certificates.values() if run.label in terms.roster][-1]
        known = record.certificates[rest.healths[run.label].epoch].roster
        can_be_told = any(member.label in known for member in members)
        is_done = run.label in newest.gone or (last.number < closed and is_lasting)
        need(not (is_done and can_be_told), "exits", f"{run.label} has been removed, and does not exit")


def _leaving_runs(record, rest, closed):
    """Removed members that await a verdict, which needs a strong set like that of any other member."""
    known = {run.label for run in rest.runs if run.has_met_a_strong_set or run.attested}
    lacks_holders = not record.newest.faults.is_lasting(known)
    return [
        run
        for run in ([] if has_a_strong_set(record, rest.runs, closed) else rest.runs)
        if run.label not in record.newest.roster | record.newest.gone and not _is_attested(record, rest, run)
        if any(
            record.excuse(Excuse.WAITS_TO_RANK, not _is_ranked(record, call, run.folder.calls))
            or record.excuse(Excuse.WAITS_FOR_NEW_STARTS, lacks_holders)
            for call in run.folder.calls
            if call.confirmed_at == call.unconfirmed_at == inf
        )
    ]


def _is_ranked(record, call, calls):
    return any(other.confirmed_at < inf and record.share_a_stream(other, call) for other in calls)


def has_a_strong_set(record, runs, closed):
    """Of each epoch from `closed` on."""
    present, gone = {run.label for run in runs} - record.newest.gone, record.newest.gone
    vacant = {label for label in gone if record.seat_holder(label) is None}
    epochs = (terms for terms in record.certificates.values() if terms.number >= closed)
    return all(terms.faults.is_strong(terms.seats(present) | vacant) for terms in epochs)


def waiting_runs(record, rest):
    """Every call gets its answer and its verdict. Returns the runs that may wait for `attest` instead.

    A run may wait only while the members that run are no strong set. It must name one that is absent, or a
    new start that waits for those.
    """
    newest, waiting = record.newest, []
    present = {run.label for run in rest.runs} - newest.gone
    closed = max(health.closed for health in rest.healths.values())
    epochs = [terms for terms in record.certificates.values() if terms.number >= closed]
    is_strong = has_a_strong_set(record, rest.runs, closed)
    absent = {label[0] for terms in epochs for label in terms.roster - terms.seats(present)}
    new = {run.label for run in rest.runs if not (run.has_met_a_strong_set or run.attested)}
    for run in rest.runs:
        if run.label in newest.roster - _uncovered(record, rest):
            may_wait = not is_strong and not _is_attested(record, rest, run)
            lacks_holders = not newest.faults.is_lasting(present - new | {run.label})
            waits = _judge_acceptance(record, rest, run, may_wait)
            if newest.faults.is_lasting(present):
                waits |= _judge_verdicts(record, rest, run, may_wait, lacks_holders)
            if waits:
                names = absent | {label[0] for label in new if lacks_holders}
                need(_names_one(rest.healths[run.label], names), "health", f"{run.label} hides why it waits")
                waiting.append(run)
    leaving = _leaving_runs(record, rest, closed)
    for run in leaving:
        names = absent | {label[0] for label in new}
        need(_names_one(rest.healths[run.label], names), "health", f"{run.label} hides why it does not leave")
    return waiting + leaving


def _is_attested(record, rest, run):
    """The operator's word is for one stream, which a new epoch or another folder's higher stream ends."""
    since = rest.began if record.has_forgotten(run.label[0]) else record.newest.at
    return any(at >= since for at in run.attested)


def _judge_acceptance(record, rest, run, may_wait):
    """An alarm never waits, and nothing does once its process has had the lane's past."""
    calls = [call for call in record.calls.values() if call.run is run and call.at <= rest.since]
    unanswered = [call for call in calls if call.accepted_at == call.refused_at == inf]
    for call in unanswered:
        waits = may_wait and not call.is_alarm and record.may_lack_its_past(call, record.newest.number, inf)
        need(record.excuse(Excuse.WAITS_TO_SEND, waits), "accepted", f"{call} gets no answer")
    return bool(unanswered)


def _judge_verdicts(record, rest, run, may_wait, lacks_holders):
    """A process that has confirmed in an epoch goes on confirming, unless another folder has outranked it."""
    calls = [call for call in run.folder.calls if call.at <= rest.since]
    pending = [call for call in calls if call.confirmed_at == call.unconfirmed_at == inf]
    for call in pending:
        is_ranked = _is_ranked(record, call, calls)
        waits = may_wait and (
            record.excuse(Excuse.WAITS_TO_RANK, not is_ranked)
            or record.excuse(
                Excuse.WAITS_FOR_AN_EARLIER_EPOCH, _lacks_a_lasting_set(record, rest, call.epoch)
            )
            or record.excuse(Excuse.WAITS_FOR_NEW_STARTS, lacks_holders)
        )
        need(waits, "verdicts", f"{call} gets no verdict")
    return bool(pending)


def _lacks_a_lasting_set(record, rest, since):
    """Of an earlier epoch. Only its absent members, or those it has drained to, may know of a copy."""
    closed = max(health.closed for health in rest.healths.values())
    present, heir = {run.label for run in rest.runs} - record.newest.gone, record.certificates[closed]
    vacant = {label for label in record.newest.gone if record.seat_holder(label) is None}
    if since < closed and not heir.faults.is_strong(heir.seats(present) | vacant):
        return True
    earlier = [record.certificates[number] for number in range(max(since, closed), record.newest.number)]
    return not all(terms.faults.is_lasting(terms.seats(present) | vacant) for terms in earlier)


def _names_one(health, names):
    words = {word.strip(".,:;()") for warning in health.warnings for word in warning.split()}
    return bool(words & names)


def _judge_same_set(record, rest, members):
    versions, due = record.versions(), _due(record, rest)
    for run in members:
        had = {event.payload for event in run.folder.log}
        gaps = [event for event in run.folder.log if event.kind == MISSED]
        for payload, origin, why, excuse in due:
            if payload not in had and not may_split(record, payload):
                version = versions.get(payload)
                sent = record.calls[payload].at if payload in record.calls else record.lies[payload][1]
                is_missed = any(sent <= gap.at and gap.covers(origin, version or gap.last) for gap in gaps)
                if is_missed and (call := record.calls.get(payload)):
                    is_old = is_pushed_out(record, call, inf, versions)
                    is_missed = is_old or record.excuse(Excuse.STOLEN, record.is_stolen(call.run.label))
                text = f"{run.label} lacks {show(payload)} of {origin}, {why}"
                need(is_missed or record.excuse(excuse, excuse), "same set", text)


def _due(record, rest):
    """The payloads that every member must have, each with its origin, the reason, and any excuse."""
    due, had = [], {}
    covered = (run for run in rest.runs if run.label not in _uncovered(record, rest))
    folders = {run.folder: run.label for run in covered if _is_correct(record, run)}
    folders |= {run.folder: run.label for run in record.runs if run.exited and _is_correct(record, run)}
    is_uniform = all(terms.faults.uniform for terms in record.certificates.values())
    for folder in record.folders:
        for event in folder.log:
            counts = folder in folders or (is_uniform and event.run.label not in record.liars)
            if counts and event.kind != MISSED and event.at <= rest.since:
                had.setdefault(event.payload, []).append((folders.get(folder), event))
    for payload, events in had.items():
        event = events[0][1]
        excuse = _excuse_for_deliveries(record, payload, events)
        due.append((payload, event.origin, f"which {event.run.label} has had", excuse))
    for folder, label in folders.items():
        for call in folder.calls:
            if call.at <= rest.since:
                due.append(
                    (call.payload, call.name, f"which {label} has accepted", _excuse_for_call(record, call))
                )
    for call in record.calls.values():
        if call.confirmed_at <= rest.since:
            excuse = Excuse.BEYOND_THE_MODEL if record.is_beyond_the_model(call.epoch) else None
            due.append((call.payload, call.name, "which was confirmed", excuse))
    return due


def _is_correct(record, run):
    return run.label not in record.liars and run.label not in record.newest.gone


def _excuse_for_call(record, call):
    """Why `accepted` alone does not bind the group. Another folder may have drained in the member's name."""
    has_ended = call.unconfirmed_at < inf or call.run.label not in record.newest.roster
    was_stale = has_ended and record.has_rival_folder(call)
    was_gone = call.run.label in record.newest.gone and call.run.ended > record.removed_at(call.run.label)
    was_cut_off = call.unconfirmed_at < inf and record.forced_at(call.epoch) < inf
    excuses = {
        Excuse.DRAINED_BY_ANOTHER_FOLDER: was_stale,
        Excuse.WRITTEN_OFF: was_gone,
        Excuse.FORCED: was_cut_off,
        Excuse.BEYOND_THE_MODEL: record.is_beyond_the_model(call.epoch),
    }
    return next((excuse for excuse, applies in excuses.items() if applies), None)


def _excuse_for_deliveries(record, payload, events):
    """Why they do not bind the group. After a forced closing only those of a member that is left do."""
    call = record.calls.get(payload)
    signers = [terms for terms in record.certificates.values() if _signer(record, payload) in terms.roster]
    epoch = call.epoch if call and call.epoch else signers[0].number
    forced_at = record.forced_at(epoch)
    if forced_at < inf or record.is_beyond_the_model(epoch):
        holders = {label for label, _ in events if label in record.newest.roster}
        excuse = Excuse.BEYOND_THE_MODEL if record.is_beyond_the_model(epoch) else Excuse.FORCED
        return None if holders else excuse
    is_uniform = all(terms.faults.uniform for terms in record.certificates.values() if terms.number >= epoch)
    if not is_uniform and all(event.at >= record.retired.get(event.run.label, inf) for _, event in events):
        return Excuse.REMOVED_DELIVERS_ALONE
    by_faults = (
        event.by_a_fault or record.has_forgotten_since(event.run.label, event.at) for _, event in events
    )
    binds = epoch == record.newest.number or record.certificates[epoch].faults.uniform or not all(by_faults)
    return None if binds else Excuse.LONE_DELIVERY_OF_A_FAULT


def _signer(record, payload):
    return record.calls[payload].run.label if payload in record.calls else record.lies[payload][0]


def _awaited(record, rest, run):
    """The names whose silence may keep it `recovering`. Only these can have a vote that it has forgotten."""
    epochs = [
        terms for terms in record.certificates.values() if terms.number >= rest.healths[run.label].closed
    ]
    seated = {record.seat_holder(label) for terms in epochs for label in terms.roster} - {None}
    present = {other.label for other in rest.runs}
    met = {
        other.label for at, runs in record.rests if run in runs and at > record.newest.at for other in runs
    }
    unheard = seated - present - met if run.folder.is_blank else set()
    has_past = any(other.label == run.label and other.folder is not run.folder for other in _rested(record))
    if (
        len(epochs) == 1
        and has_past
        and not epochs[0].faults.has_liars
        and epochs[0].faults.is_strong(present)
    ):
        unheard = set()
    earlier = (terms for terms in epochs if terms.faults.has_liars and run.label not in terms.roster)
    if record.has_forgotten(run.label[0]) and any(terms.seats([run.label]) for terms in earlier):
        return {label[0] for label in seated - present}  # Its seat's votes are lost until those epochs close.
    return {label[0] for label in unheard | _stalled_origins(record, epochs, run, present)}


def _rested(record):
    """The runs whose streams a quorum of the newest epoch has listed."""
    return [run for at, runs in record.rests if at > record.newest.at for run in runs]


def _stalled_origins(record, epochs, run, present):
    """The keys whose open slots may have counted on its lost folder, and which may never end them."""
    lost = [
        other for other in record.runs if other.label[0] == run.label[0] and other.folder is not run.folder
    ]
    voted = {origin for voter, origin in record.voted if voter in lost}
    origins = set()
    for terms in epochs:
        gone = {label for label in terms.roster if label not in present or record.has_forgotten(label[0])}
        if terms.faults.has_liars:
            origins |= gone & voted
    return origins


def _judge_health(record, rest, members):
    """Health shows the absent as faults, and every other member as `up` or as waiting for a named peer."""
    newest, present = record.newest, {run.label for run in members}
    absent = newest.roster - present
    for run in members:
        health = rest.healths[run.label]
        unwell = {label for label in newest.roster if health.states.get(label[0]) != "up"}
        for label in sorted(absent - unwell - record.liars.keys()):
            need(False, "health", f"{run.label} shows {label} as up, which is down")
        for label in sorted(unwell & present):
            state, own = health.states.get(label[0]), rest.healths[label]
            member = next(each for each in members if each.label == label)
            waits = state == "recovering" and _names_one(own, _awaited(record, rest, member))
            need(
                record.excuse(Excuse.STAYS_RECOVERING, waits),
                "health",
                f"{run.label} shows {label} as {state}",
            )
        for label in () if record.liars else _uncovered(record, rest) - unwell:
            need(_names_one(health, {label[0]}), "health", f"{run.label} hides that no proof covers {label}")
        most = newest.faults.most - len(unwell)
        text = f"{run.label} shows {health.faults_left} faults left, with {len(unwell)} members not up"
        need(health.faults_left <= most or newest.faults.placements, "health", text)
