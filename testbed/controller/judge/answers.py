"""Once the group is at rest, each line has had its answers, or waits for members that are away."""

from testbed.controller.judge.clocks import may_doubt_its_clock
from testbed.controller.judge.record import Line, Violation


def _absent(record, correct):
    """A liar may be silent, so it is absent. So is a removed member that stopped before it could leave."""
    newest = record.certificates[max(record.certificates)]
    return {*newest.roster, *filter(record.looks_cut_off, record.programs)} - set(correct)


def _awaited(record, member, correct):
    """The absent members that may alone know this member's past."""
    newest, absent = record.certificates[max(record.certificates)], _absent(record, correct)
    passed = record.certificates_from(max(newest.closed_before, record.joined(member)))
    return absent if any(terms.faults.may_hide(terms.roster, absent) for terms in passed) else set()


def confirmation_awaits(record, member, correct):
    """Whom `confirmed` may wait for: those present could all fail, or cannot tell a start its past."""
    newest, program = record.certificates[max(record.certificates)], record.programs[member]
    if newest.faults.allow(crashers=correct):
        return set(newest.roster) - set(correct)
    settled = any(each.confirmed_at is not None for each in program.sent_by_this_run())
    return _uninformed(record, member, correct) | (set() if settled else _awaited(record, member, correct))


def holding_awaits(record, batch, correct):
    """The absent members, if correct ones have skipped the batch so that no lasting set can have it.

    An absent one may be a slow holder. To give up on a skip would let a liar deny any line its confirmation.
    """
    newest, line = record.certificates[max(record.certificates)], Line(batch.hash, 0)
    holders, absent = record.holders(line) & set(correct), set(newest.roster) - set(correct)
    lasts = [newest.faults.is_lasting(newest.roster, each) for each in (holders, holders | absent)]
    return absent if lasts == [False, True] else set()


def _uninformed(record, member, correct):
    """The absent members, if too few of an earlier group know of the change to tell a later start of it.

    Those that know could be restored with their old files. They and the untold ones would then see just what
    they saw before the change, where they must confirm. That is past once the folder has confirmed since.
    """
    newest, program = record.certificates[max(record.certificates)], record.programs[member]
    absent = _absent(record, correct)
    settled = (
        record.batches[each.line.batch].place[0]
        for each in program.sent
        if each.confirmed_at is not None and program.still_has(each.confirmed_at)
    )
    for terms in record.certificates_from(max(newest.closed_before, record.joined(member), *settled)):
        rest = set(terms.roster) - absent
        may_forget = terms.faults.allow(crashers=rest) and newest.faults.allow(crashers=rest & set(correct))
        if may_forget or not terms.faults.is_quorum(terms.roster, rest):
            return absent
    return set()


def may_doubt_its_past(record, member, correct):
    """Whether it has lost a folder, or cannot rule that out, and absent members may alone know its past."""
    is_blank = record.programs[member].was_blank_since(record.last_reunion(record.now))
    return (is_blank or record.is_unrecovered(member, record.now)) and bool(_awaited(record, member, correct))


def is_held_back(record, member, correct):
    """Whether its ordinary lines may wait for that.

    A new member's may not, unless it was not told that it is new and has never met a peer. It then sees
    just what every replaced device sees while its links are down, and that one must catch up first.
    """
    runs = record.programs[member].incarnations
    met = {peer for each in runs for peer in each.heard} - set(filter(record.removal, record.liars))
    is_alone = len(correct) == 1 and not met and not any(each.was_told_first for each in runs)
    return (is_alone or record.is_unrecovered(member, record.now)) and may_doubt_its_past(
        record, member, correct
    )


def _unconfirmed(record, correct):
    for member in correct:
        for each in record.programs[member].sent_by_this_run():
            if not each.refused and each.confirmed_at is None:
                yield member, each


def _may_fail(record, member, sent):
    """Whether `confirmed` could be untrue of the line, however long its origin waited.

    Before a start knows its past, it may sign beside a lost batch, so that members differ in their order, or
    below one if the clock went back. A fault may also hold a confirmation up until the origin's history or
    its memory is full. Otherwise too few members must ever have got the line before it grew old or its
    epoch was closed.
    """
    program, batch = record.programs[member], record.batches[sent.line.batch]
    if record.is_unrecovered(member, batch.at):
        lost = (each for each in record.lane(batch.lane) if not program.still_has(each.at))
        is_beside = {each.hash for each in lost} - record.brought_by([batch])
        if is_beside or may_doubt_its_clock(record, member, sent, sent.failed_at):
            return True
    sizes = [each.size for each in record.lane(batch.lane) if batch.at < each.at <= sent.failed_at]
    is_troubled = record.is_troubled(batch.at, sent.failed_at)
    has_aged = is_troubled and sum(sizes) >= record.share
    if (has_aged and program.has_short_history) or (is_troubled and len(sizes) >= record.most_waiting):
        return True
    terms = record.certificates[max(number for at, number in program.ran if at <= sent.failed_at)]
    closed_at = record.closed_at(batch)
    times = min(closed_at, sent.failed_at), sent.failed_at, record.now
    has_lasted = any(terms.faults.is_lasting(terms.roster, record.holders(sent.line, at)) for at in times)
    return (has_aged or closed_at <= sent.failed_at) and not has_lasted


def _line_awaits(record, member, sent, correct):
    if sent.line is None:
        return _awaited(record, member, correct)
    batch = record.batches[sent.line.batch]
    return confirmation_awaits(record, member, correct) or holding_awaits(record, batch, correct)


def all_are_answered(record, correct):
    """What a correct member was given since it last started is refused, or accepted and confirmed.

    Only an ordinary line after a lost folder may wait to be accepted.
    """
    for member, each in _unconfirmed(record, correct):
        if each.line is None:
            if each.urgent or not is_held_back(record, member, correct):
                raise Violation("answered", f"{member} has not accepted {each.payload[:30]}")
        elif each.failed_at is not None:
            if not _may_fail(record, member, each):
                raise Violation("answered", f"{member} has needlessly given up {each.payload[:30]}")
        elif not _line_awaits(record, member, each, correct):
            raise Violation("answered", f"{member} neither confirms nor gives up {each.payload[:30]}")


def waits_are_named(record, correct):
    """While a line waits to be accepted or confirmed, a warning names a member that holds up that step."""
    for member, each in _unconfirmed(record, correct):
        awaited = each.failed_at is None and _line_awaits(record, member, each, correct)
        if awaited and not record.names_any(member, awaited):
            raise Violation("unnamed wait", f"{member} does not say that it waits for {sorted(awaited)}")


CHECKS_AT_REST = (all_are_answered, waits_are_named)
