"""What an origin tells its program: `refused`, `confirmed` and `unconfirmed` each need their reason."""

from math import inf

from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.missed import is_pushed_out
from testbed.streams.judge.record import need


def judge(record):
    versions, ids = record.versions(), {}
    for call in record.calls.values():
        if call.id:
            need(ids.setdefault(call.id, call) is call, "ids", f"{call} has the id of {ids[call.id]}")
        if call.refused_at < inf:
            need(_may_refuse(record, call), "refused", f"{call} is refused for no reason")
        if call.confirmed_at < inf:
            need(call.unconfirmed_at == inf, "verdicts", f"{call} is both confirmed and unconfirmed")
            text = f"{call} is confirmed when only {' '.join(sorted(call.holders))} have had it on disk"
            need(_is_saved(record, call), "saved", text)
        if call.unconfirmed_at < inf:
            need(_may_give_up(record, call, versions), "verdicts", f"{call} is unconfirmed for no reason")


def _may_refuse(record, call):
    if record.removed_at(call.run.label) <= call.refused_at:
        return True
    calls = list(record.calls.values())
    passing = [
        later
        for later in calls[calls.index(call) + 1 :]
        if later.run is call.run and later.at <= call.refused_at
    ]
    epoch = max(terms.number for terms in record.certificates.values() if terms.at <= call.refused_at)
    is_in_the_way = call.urgent and call.expires and any(later.is_alarm for later in passing)
    if is_in_the_way and record.may_lack_its_past(call, epoch, call.refused_at):
        return record.excuse(Excuse.COMMAND_MAKES_WAY)
    is_overtaken = any(
        _may_have_ended(record, later, call.refused_at)
        for later in passing
        if later.urgent != call.urgent and later.accepted_at <= call.refused_at
    )
    return record.excuse(Excuse.OVERTAKEN_WHILE_WAITING, is_overtaken)


def _may_have_ended(record, call, by):
    """Of the call's stream."""
    return record.has_changed(call.epoch, by) or record.is_outranked(call, by) or record.has_met_a_blank(call)


def _is_saved(record, call):
    liars = {label for label, at in record.liars.items() if at <= call.confirmed_at}
    epochs = [terms for terms in record.certificates.values() if terms.number >= call.epoch]
    return any(terms.faults.is_lasting(terms.seats(call.holders | liars)) for terms in epochs)


def _may_give_up(record, call, versions):
    at, label = call.unconfirmed_at, call.run.label
    if record.is_outranked(call, at, call.given_up_by, digits=None):
        return True
    own = (other for other in record.calls.values() if record.share_a_stream(other, call))
    ranked_at = min(other.confirmed_at for other in own)  # Until then it may wait for a strong set.
    is_written_off = label in record.newest.gone and record.removed_at(label) <= at
    has_rival = record.has_changed(call.epoch, at) and record.has_rival_folder(call, at)
    is_calm = ranked_at <= at and record.is_peaceful(call.at, at)
    return (
        record.excuse(Excuse.FORCED, record.forced_at(call.epoch) <= at)
        or record.excuse(Excuse.WRITTEN_OFF, is_written_off)
        or record.excuse(Excuse.DRAINED_BY_ANOTHER_FOLDER, has_rival)
        or record.excuse(Excuse.OUTRUN, is_pushed_out(record, call, at, versions) and not is_calm)
    )
