"""Promise 4: the order of versions, and the order in which each member hands a name's broadcasts over."""

from collections import defaultdict
from itertools import combinations, pairwise
from math import inf

from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.record import DELIVERY, need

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
    if later.confirmed_at == inf or record.excuse(Excuse.BEYOND_THE_MODEL, later.epoch in record.broken):
        return
    faults = record.certificates[later.epoch].faults
    if earlier.confirmed_at <= later.at:
        text = f"{later} is confirmed, and ranks below {earlier}, which was confirmed before it was sent"
        need(False, "versions", text)
    elif faults.quorums_are_strong and earlier.epoch == later.epoch and earlier.run.ended <= later.run.began:
        need(False, "versions", f"{later} is confirmed, and ranks below the unconfirmed {earlier}")


def _judge_log(record, folder):
    lanes = defaultdict(list)
    for event in folder.log:
        if call := record.calls.get(event.payload):
            before = lanes[call.name, call.urgent]
            overtakers = [(other, seen) for other, seen in before if seen.version > event.version]
            is_late = any(not (other.is_alarm and call.expires) for other, _ in overtakers)
            if event.kind == DELIVERY and event.late != is_late:
                is_stolen = record.is_stolen(call.run.label)
                need(record.excuse(Excuse.STOLEN, is_stolen), "late", f"{event.run.label} mislabels {call}")
            for other, seen in overtakers:
                text = f"{event.run.label} has {other} before {call}"
                promise = "order" if call in other.run.folder.calls else "order across folders"
                need(_may_overtake(record, other, seen, call), promise, text)
            before.append((call, event))


def _may_overtake(record, later, seen, earlier):
    """Whether `later`, which has the higher version, may be handed over first, as the event `seen`."""
    if record.excuse(
        Excuse.FORCED, record.forced_at(earlier.epoch) <= seen.at and earlier.confirmed_at == inf
    ):
        return True
    if record.excuse(Excuse.BEYOND_THE_MODEL, record.is_beyond_the_model(earlier.epoch)):
        return True
    is_own = earlier in later.run.folder.calls or earlier.run is later.run
    if earlier.epoch < later.epoch and earlier.disowned.get(later.run.folder, inf) <= later.accepted_at:
        is_own = False  # Only another folder knows it to be confirmed.
    if is_own and earlier.run.label not in record.liars:
        is_given_up = earlier.unconfirmed_at <= later.accepted_at and earlier.epoch < later.epoch
        has_rival = is_given_up and record.has_rival_folder(earlier, earlier.unconfirmed_at)
        return record.excuse(Excuse.DRAINED_BY_ANOTHER_FOLDER, has_rival)
    if record.excuse(Excuse.UNCONFIRMED_IS_OVERTAKEN, earlier.confirmed_at > later.at):
        return True
    peers = seen.reach
    if seen.reached_at and seen.at < earlier.confirmed_at + TELLING_SECONDS:
        peers = {label for label in peers if seen.reached_at[label] > earlier.confirmed_at}
    if is_own or _could_tell(record, earlier, peers):
        return False
    faults = record.certificates[later.epoch].faults
    is_alone = later.run.is_first and len(faults.roster) <= 2 * faults.most
    is_copy_unheard = record.runs_twice(later.run) and not _has_rested(
        record, later.run, earlier.confirmed_at
    )
    if record.excuse(Excuse.FIRST_START, is_alone and is_copy_unheard and not later.is_alarm):
        return True
    is_attested = any(at <= later.accepted_at for at in later.run.attested)
    is_early = later.is_alarm or (earlier.is_alarm and _has_an_alarm_between(record, earlier, later))
    return record.excuse(Excuse.ALARM_OVERTAKES, is_early) or record.excuse(Excuse.ATTESTED, is_attested)


def _has_an_alarm_between(record, earlier, later):
    """A batch follows the highest lower stream, whose alarms may have been signed without their past."""
    versions = record.versions()
    return any(
        versions[earlier.payload] < versions.get(call.payload, "") < versions[later.payload]
        for call in record.calls.values()
        if call.name == earlier.name and call.is_alarm and call.run is not earlier.run
    )


def _has_rested(record, run, by):
    """Beside a strong set, which has then listed its stream."""
    rests = (runs for at, runs in record.rests if at <= by and run in runs)
    return any(record.newest.faults.is_strong(each.label for each in runs) for runs in rests)


def _could_tell(record, call, peers):
    """Whether enough of the peers had the call when it was confirmed, and still have their folders.

    That is an honest set. Beside crashes, that may be a liar and a member that is alone with its batch.
    """
    sound = {label for label in call.holders & peers if not record.has_forgotten_since(label, call.at)}
    sound -= record.liars.keys() | record.twins
    models = [terms.faults for terms in record.certificates.values() if terms.number >= call.epoch]
    return all(not each.allow(crashers=sound) if each.has_liars else each.is_honest(sound) for each in models)
