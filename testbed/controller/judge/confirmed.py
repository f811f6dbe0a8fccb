"""What `confirmed` promises, and that an older setting never wins.

A line is let off only where no protocol could do better. Each such case says why.
"""

from itertools import combinations

from testbed.controller.judge.record import DELIVERY, MISSED, Violation


def _confirmed(record):
    for member, program in record.honest():
        for each in program.sent:
            if each.confirmed_at is not None:
                yield member, each, record.batches[each.line.batch]


def _outranked(record):
    """Each pair of an origin's lines of which the one that it read later has the lower version."""
    versions = {event.line: event.version for _, event, _ in record.lines()}
    for _, program in record.honest():
        sent = [each for each in program.sent if each.line in versions]
        if sent != sorted(sent, key=lambda each: versions[each.line]):
            for earlier, later in combinations(sent, 2):
                if versions[later.line] < versions[earlier.line]:
                    between = program.incarnations[earlier.incarnation + 1 : later.incarnation + 1]
                    yield program, earlier, later, [each for each in between if each.kept_until is not None]


def _older_wins(record, earlier, later, where):
    return Violation(
        f"older wins {where}", f"{record.tell(earlier.line)} outranks the later {record.tell(later.line)}"
    )


def order_on_one_folder(record):
    """Versions rise in the order in which the node read the lines, whatever their lanes and writers."""
    for _, earlier, later, losses in _outranked(record):
        if not losses:
            same = earlier.incarnation == later.incarnation
            raise _older_wins(record, earlier, later, "in one run" if same else "across a restart")


def order_across_folders(record):
    """So they do across a lost folder, unless the clock went back too, and one of the lines was a risk.

    The later one is a risk if it is never confirmed and could not wait: an alarm, or a line on an old image,
    which looks like a sound folder. The earlier one is if it was never confirmed, and a quorum may all fail.
    """
    for program, earlier, later, losses in _outranked(record):
        if not losses:
            continue
        passed = record.certificates_from(
            min(record.batches[x.line.batch].place[0] for x in (earlier, later))
        )
        hurried = later.confirmed_at is None and (later.urgent or not losses[-1].empty)
        traceless = earlier.confirmed_at is None and not all(
            terms.faults.quorums_survive(terms.roster) for terms in passed
        )
        removed = _removed_unawares(record, losses[-1].at, later.accepted_at)
        unknowable = hurried or traceless or not _within_the_models(record, passed, earlier.at, removed)
        if not (program.clock_went_back and unknowable):
            raise _older_wins(record, earlier, later, "across a lost folder")


def _removed_unawares(record, lost_at, until):
    """Those removed since the group was last whole. Nobody asks them, so what they alone knew is lost."""
    whole = max((at for at in record.reunions if at <= lost_at), default=-1)
    removals = {member: record.removal(member) for member in record.programs}
    return [member for member, terms in removals.items() if terms and whole <= terms.at <= until]


def _is_out_of_touch(record, member, correct):
    """Whether it runs on in an earlier group, of which nobody is left to tell it of its removal."""
    removal, program = record.removal(member), record.programs[member]
    if not (record.is_overdue and removal and program.incarnations[-1].ended_at is None):
        return False
    return set(record.certificates[program.ran[-1][1] or 1].roster).isdisjoint(correct)


def _within_the_models(record, passed, since, down=()):
    """Whether each of these certificates allows the faults that its members have had since then.

    A run keeps within the newest model by itself. It does not ask whether an earlier group could bear what
    befalls its members later, when they may not yet have passed on what they hold.
    """
    newest = passed[-1]
    lost = {member for member, each in record.programs.items() if each.lost_between(since, record.now)}
    for terms in passed:
        roster = set(terms.roster)
        alike = (roster, terms.faults) == (set(newest.roster), newest.faults)
        if not terms.faults.allow(record.liars & roster, () if alike else {*lost, *down} & roster):
            return False
    return True


def _lacking(record, correct):
    """Each confirmed line that a correct member lacks, although the faults have left a holder."""
    got = {member: {event.line for event in record.programs[member].events} for member in correct}
    down = [member for member, program in record.programs.items() if program.is_down]
    for origin, sent, batch in _confirmed(record):
        members = [
            member
            for member in correct
            if sent.line not in got[member] and not record.awaits_a_holder(member, batch.lane, correct)
        ]
        if not members:
            continue
        holders = {member for member, event, _ in record.lines() if event.line == sent.line}
        if any(_is_out_of_touch(record, holder, correct) for holder in holders):
            continue
        losses = [each.at for one in holders for each in record.programs[one].losses() if each.at >= batch.at]
        removed = [member for at in losses for member in _removed_unawares(record, at, at)]
        shut_out = removed if record.is_closed(batch) else []
        if _within_the_models(record, record.certificates_from(batch.place[0]), batch.at, down + shut_out):
            for member in members:
                yield member, batch, f"{member} lacks {record.tell(sent.line)}, which {origin} confirmed"


def confirmed_arrives(record, correct):
    """A confirmed line reaches every correct member, unless half a share was signed after it in its lane.

    A removed key keeps no share once its epochs are closed, so a full history may drop its lines before a
    new folder or a slow program gets them.
    """
    for member, batch, lack in _lacking(record, correct):
        closings = [
            terms.at for terms in record.certificates.values() if batch.place[0] < terms.closed_before
        ]
        if closings and record.is_cramped and record.removal(batch.origin):
            program = record.programs[member]
            overtaken = (each for each in program.events if each.kind == MISSED and each.origin is None)
            if max(each.at for each in (program.incarnations[0], *program.losses(), *overtaken)) >= min(
                closings
            ):
                continue
        if 2 * sum(each.size for each in record.lane(batch.lane) if each.at > batch.at) < record.share:
            raise Violation(f"confirmed and lost{' in a closed epoch' * record.is_closed(batch)}", lack)


def skips_have_evidence(record, correct):
    """Where every history has room for everything and no link is slow, no confirmed line is skipped."""
    if not record.is_cramped:
        for _, batch, lack in _lacking(record, correct):
            raise Violation(f"confirmed and skipped{' in a closed epoch' * record.is_closed(batch)}", lack)


def confirmed_is_counted(record, correct):
    """`missed` counts every confirmed line that a member lacks, also after a fork and beside liars.

    The count of a fork comes a while after the rest, so a seeded run asks this last.
    """
    lacks = {}
    for member, batch, _ in _lacking(record, correct):
        key = member, record.programs[batch.origin].name
        lacks[key] = lacks.get(key, 0) + 1
    for (member, name), least in lacks.items():
        events = record.programs[member].events
        told = sum(each.count for each in events if each.kind == MISSED and each.origin in (name, None))
        if told < least:
            raise Violation("uncounted", f"{member} lacks {least} confirmed lines of {name}, told of {told}")


def confirmed_comes_once(record):
    """A line that was confirmed before a member lost its folder is no `delivery` there a second time."""
    confirmed = {sent.line: sent for _, sent, _ in _confirmed(record)}
    seen = {}
    for member, event, batch in record.lines():
        earlier, sent = seen.get((member, event.line)), confirmed.get(event.line)
        seen[member, event.line] = event
        if earlier and sent and event.kind == DELIVERY:
            since = record.programs[member].incarnations[earlier.incarnation + 1 : event.incarnation + 1]
            removed = [one for each in since for one in _removed_unawares(record, each.at, event.at)]
            passed = record.certificates_from(batch.place[0])
            could_know = all(sent.confirmed_at < each.at for each in since)
            if could_know and _within_the_models(record, passed, batch.at, removed):
                raise Violation(
                    "confirmed twice", f"{record.tell(event.line)} is a second delivery at {member}"
                )


CHECKS = (order_on_one_folder, order_across_folders, confirmed_comes_once)
CHECKS_AT_REST = (confirmed_arrives, skips_have_evidence)
