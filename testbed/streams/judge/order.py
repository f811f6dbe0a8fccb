"""Promise 4: the order of versions, and the order in which each member hands a name's broadcasts over."""

from collections import defaultdict
from itertools import combinations, pairwise
from math import inf

from testbed.streams.judge.record import COPY, DELIVERY, EMPTY, IMAGE, MISSED, need

TELLING_SECONDS = 3  # A count that rises on a standing connection waits for the heartbeat.


def judge(record):
    versions, by_name = record.versions(), defaultdict(list)
    for call in record.calls.values():
        if call.payload in versions:
            by_name[call.name].append(call)
    for folder in record.folders:
        _judge_own_versions(record, folder, versions)
    for calls in by_name.values():
        for earlier, later in combinations(calls, 2):
            if earlier.run is not later.run and versions[earlier.payload] >= versions[later.payload]:
                _judge_outranked(record, earlier, later)
    for folder in record.folders:
        _judge_log(record, folder)


def _judge_own_versions(record, folder, versions):
    own = {call for call in folder.calls if call.payload in versions}
    calls = [call for call in record.calls.values() if call in own]
    for earlier, later in pairwise(calls):
        rises = versions[earlier.payload] < versions[later.payload]
        need(rises, "versions", f"{later} ranks below {earlier}, which its folder had sent before")


def _judge_outranked(record, earlier, later):
    """The later call has the lower version."""
    if later.confirmed_at == inf or later.epoch in record.broken:
        return
    faults = record.certificates[later.epoch].faults
    if earlier.confirmed_at <= later.at:
        text = f"{later} is confirmed, and ranks below {earlier}, which was confirmed before it was sent"
        need(_is_a_hidden_twin(record, earlier, later, faults), "versions", text)
    elif faults.quorums_are_strong and earlier.epoch == later.epoch and earlier.run.ended <= later.run.began:
        need(False, "versions", f"{later} is confirmed, and ranks below the unconfirmed {earlier}")


def _is_a_hidden_twin(record, earlier, later, faults):
    """The contract's limit: a second copy, where n <= 3f, beside a member that cannot tell of the other."""
    since, others = min(earlier.run.began, later.run.began), faults.roster - {later.run.label}
    losses = (run for run in record.runs if run.label in others and run.start in (EMPTY, COPY, IMAGE))
    cannot_tell = others & record.newest.gone or any(
        run.began <= later.confirmed_at and (run.began >= since or record.runs_twice(run)) for run in losses
    )
    return record.runs_twice(later.run) and not faults.quorums_are_strong and cannot_tell


def _judge_log(record, folder):
    lanes, gaps = defaultdict(list), []
    for event in folder.log:
        if event.kind == MISSED:
            gaps.append(event)
        elif call := record.calls.get(event.payload):
            before = lanes[call.name, call.urgent]
            overtakers = [(other, seen) for other, seen in before if seen.version > event.version]
            if event.kind == DELIVERY and not record.is_stolen(call.run.label) and (overtakers or not gaps):
                need(event.late == bool(overtakers), "late", f"{event.run.label} mislabels {call}")
            for other, seen in overtakers:
                text = f"{event.run.label} has {other} before {call}"
                promise = "order" if call in other.run.folder.calls else "order across folders"
                need(_may_overtake(record, other, seen, call), promise, text)
            before.append((call, event))


def _may_overtake(record, later, seen, earlier):
    """Whether `later`, which has the higher version, may be handed over first, as the event `seen`."""
    if record.forced_at(earlier.epoch) <= seen.at and earlier.confirmed_at == inf:
        return True
    if record.is_beyond_the_model(earlier.epoch):
        return True
    is_own = earlier in later.run.folder.calls or earlier.run is later.run
    if earlier.epoch < later.epoch and earlier.disowned.get(later.run.folder, inf) <= later.accepted_at:
        is_own = False  # Only another folder knows it to be confirmed.
    if is_own and earlier.run.label not in record.liars:
        is_given_up = earlier.unconfirmed_at <= later.accepted_at and earlier.epoch < later.epoch
        return is_given_up and record.has_rival_folder(earlier, earlier.unconfirmed_at)
    if earlier.confirmed_at > later.at:
        return True  # A call that has not returned may rank on either side.
    if is_own or _has_learnt_of(record, later, earlier):
        return False
    peers = seen.reach
    if seen.reached_at and seen.at < earlier.confirmed_at + TELLING_SECONDS:
        peers = {label for label in peers if seen.reached_at[label] > earlier.confirmed_at}
    return not _could_tell(record, earlier, peers)


def _has_learnt_of(record, later, earlier):
    """An empty folder learns its past before it sends an ordinary broadcast, unless it seems to have none."""
    roster = record.certificates[earlier.epoch].roster
    has_a_past = any(not record.has_forgotten_since(label, earlier.at) for label in later.heard & roster)
    has_waited = later.run.start == EMPTY and not later.urgent and not later.run.attested
    return has_waited and has_a_past and earlier.confirmed_at <= later.run.began


def _could_tell(record, call, peers):
    """Whether enough of the peers had the call when it was confirmed, and still have their folders.

    That is an honest set. Beside crashes, that may be a liar and a member that is alone with its batch.
    """
    sound = {label for label in call.holders & peers if not record.has_forgotten_since(label, call.at)}
    sound -= record.liars.keys() | record.twins
    models = [terms.faults for terms in record.certificates.values() if terms.number >= call.epoch]
    return all(not each.allow(crashers=sound) if each.has_liars else each.is_honest(sound) for each in models)
