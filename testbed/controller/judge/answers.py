"""Once the group is at rest, each line has had its answers, or waits for members that are away."""

from testbed.controller.judge.record import MISSED, Violation


def _awaited(record, member, correct):
    """The absent members that may alone know this member's past. A liar may be silent, so it is absent."""
    newest = record.certificates[max(record.certificates)]
    absent = set(newest.roster) - set(correct)
    passed = record.certificates_from(max(newest.closed_before, record.joined(member)))
    return absent if any(terms.faults.may_hide(terms.roster, absent) for terms in passed) else set()


def _is_unrecovered(record, member, at):
    """Whether it had lost a folder by then, and the whole group had not come to rest since."""
    whole = max((each for each in record.reunions if each <= at), default=-1)
    program = record.programs[member]
    blank = any(
        each.empty and not each.first_start and whole <= each.at <= at for each in program.incarnations
    )
    return blank or program.lost_between(whole, at)


def confirmation_awaits(record, member, correct):
    """Whom `confirmed` may wait for: those present could all fail, or cannot tell a start its past."""
    newest, program = record.certificates[max(record.certificates)], record.programs[member]
    if newest.faults.allow(crashers=correct):
        return set(newest.roster) - set(correct)
    settled = any(each.confirmed_at is not None for each in program.sent_by_this_run())
    return _uninformed(record, member, correct) | (set() if settled else _awaited(record, member, correct))


def _uninformed(record, member, correct):
    """The absent members, if too few of an earlier group are left to tell a later start of the change."""
    newest = record.certificates[max(record.certificates)]
    absent = set(newest.roster) - set(correct)
    for terms in record.certificates_from(max(newest.closed_before, record.joined(member))):
        rest = set(terms.roster) - absent
        may_forget = terms.faults.allow(crashers=rest) and newest.faults.allow(crashers=rest & set(correct))
        if may_forget or not terms.faults.is_quorum(terms.roster, rest):
            return absent
    return set()


def is_held_back(record, member, correct):
    """Whether it has lost a folder, and absent members may alone know what it had signed and voted for."""
    return _is_unrecovered(record, member, record.now) and bool(_awaited(record, member, correct))


def _unconfirmed(record, correct):
    for member in correct:
        for each in record.programs[member].sent_by_this_run():
            if not each.refused and each.confirmed_at is None:
                yield member, each


def _may_fail(record, member, sent):
    """Whether a line was signed before its origin could know its past, or a fault let too few get it in time.

    That time ends when the history does, or when its epoch is closed.
    """
    batch = record.batches[sent.line.batch]
    followed = sum(each.size for each in record.lane(batch.lane) if each.at > batch.at)
    if _is_unrecovered(record, member, batch.at):
        return True
    if followed >= record.share and record.is_troubled(batch.at, sent.failed_at):
        return True
    for terms in record.certificates.values():
        if batch.place[0] < terms.closed_before:
            holders = {
                each for each, event, _ in record.lines() if event.line == sent.line and event.at <= terms.at
            }
            return not terms.faults.is_lasting(terms.roster, holders)
    return False


def _is_lost_at_an_old_place(record, member, sent):
    program, batch = record.programs[member], record.batches[sent.line.batch]
    told = any(each.kind == MISSED and each.origin in (program.name, None) for each in program.events)
    if not told or not program.losses() or any(each.line == sent.line for each in program.events):
        return False
    lost = (each for each in record.lane(batch.lane) if not program.still_has(each.at))
    closings = (terms.closed_before for terms in record.certificates.values() if terms.at <= batch.at)
    return batch.place < record.old_before(lost).get(batch.lane, ()) or batch.place[0] < max(closings)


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
        elif not (
            confirmation_awaits(record, member, correct) or _is_lost_at_an_old_place(record, member, each)
        ):
            raise Violation("answered", f"{member} has not confirmed {each.payload[:30]}")


def failures_are_told(record, correct):
    """A `missed` is no answer: the writer of a line that will never be confirmed is told so."""
    for member, each in _unconfirmed(record, correct):
        if each.line and each.failed_at is None and not confirmation_awaits(record, member, correct):
            raise Violation("untold", f"{member} neither confirms nor gives up {each.payload[:30]}")


def waits_are_named(record, correct):
    """While a line waits, a warning names a member that it waits for."""
    for member in {member for member, each in _unconfirmed(record, correct) if each.failed_at is None}:
        awaited = confirmation_awaits(record, member, correct)
        if awaited and not record.names_any(member, awaited):
            raise Violation("unnamed wait", f"{member} does not say that it waits for {sorted(awaited)}")


CHECKS_AT_REST = (all_are_answered, failures_are_told, waits_are_named)
