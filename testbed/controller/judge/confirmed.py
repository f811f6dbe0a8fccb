"""What `confirmed` promises, and that an older setting never wins.

A line is let off only where no protocol could do better. Each such case says why.
"""

from itertools import combinations

from testbed.controller.judge.clocks import has_fallen_behind, has_lost_time
from testbed.controller.judge.record import DELIVERY, MISSED, Violation


def _confirmed(record):
    for member, program in record.honest():
        for each in program.sent:
            if each.confirmed_at is not None:
                yield member, each, record.batches[each.line.batch]


def _outranked(record):
    """Each pair of an origin's lines of which the one that it read later has the lower version."""
    versions = {event.line: event.version for _, event, _ in record.lines()}
    for member, program in record.honest():
        sent = [each for each in program.sent if each.line in versions]
        if sent != sorted(sent, key=lambda each: versions[each.line]):
            for earlier, later in combinations(sent, 2):
                if versions[later.line] < versions[earlier.line]:
                    between = program.incarnations[earlier.incarnation + 1 : later.incarnation + 1]
                    yield member, earlier, later, [each for each in between if each.kept_until is not None]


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

    The later one is a risk if it is never confirmed and could not wait. The earlier one is a risk if it was
    never confirmed, and was signed where a quorum may all fail, so that no other disk need know of it.
    So it is if its run had met too few of an earlier group, to which the later run has gone back.
    Neither run then sees the other, and only their clocks say which came first.
    """
    for member, earlier, later, losses in _outranked(record):
        if not losses:
            continue
        terms = [record.certificates[record.batches[each.line.batch].place[0]] for each in (earlier, later)]
        hurried = later.confirmed_at is None and _could_not_wait(record, member, losses[-1], earlier, later)
        traceless = earlier.confirmed_at is None and not terms[0].faults.quorums_survive(terms[0].roster)
        if earlier.confirmed_at is None and losses[-1].known < terms[0].number > terms[1].number:
            met = {member, *record.programs[member].incarnations[earlier.incarnation].timed}
            traceless |= not terms[1].faults.is_lasting(terms[1].roster, met)
        first = min(each.number for each in terms)
        if within_the_models(record, first, _at_risk_since(record, member, earlier)):
            may_lose = (hurried or traceless) and has_lost_time(record, member, earlier, later)
        else:
            may_lose = has_fallen_behind(record, member, earlier, later)
        if not may_lose:
            raise _older_wins(record, earlier, later, "across a lost folder")


def _at_risk_since(record, member, sent):
    """Of an unconfirmed line, only its run's claim need be on other disks, and that is older than the line.

    So an earlier loss counts too, unless that peer had heard from the run again before the line was read.
    """
    if sent.confirmed_at is not None:
        return sent.at
    began = max(record.programs[member].incarnations[sent.incarnation].at, record.last_reunion(sent.at))
    unmended = (
        loss.at
        for peer, program in record.programs.items()
        for loss in program.losses()
        if peer != member
        and loss.at >= began
        and not any(
            loss.at <= each.at <= each.heard.get(member, -1) < sent.at for each in program.incarnations
        )
    )
    return min([sent.at, *unmended])


def _could_not_wait(record, member, start, earlier, later):
    """Whether no holder of the earlier line had spoken to the start, and it had to send all the same.

    An alarm has to go out. So has any line from an old image, which looks like a sound folder, and from an
    empty one that looks like a new member's, since all that have its lines are silent and could be dead.
    """
    batch, runs = record.batches[later.line.batch], record.programs[member].incarnations
    heard = {peer for each in runs for peer, at in each.heard.items() if start.at <= at < batch.at}
    knowers = {
        (peer, event.line)
        for peer, event, each in record.lines()
        if each.origin == member != peer and event.at < start.at and record.programs[peer].still_has(event.at)
    }
    if later.urgent or not start.empty:
        return not any((peer, earlier.line) in knowers for peer in heard)
    terms, peers = record.certificates[batch.place[0]], {peer for peer, _ in knowers}
    return heard.isdisjoint(peers) and terms.faults.allow(crashers=peers & set(terms.roster))


def confirmed_in_order(record):
    """Confirmed lines of one lane come in the order in which they were sent, whatever was lost between.

    The later one may be of an earlier certificate, to which members went back. Its model counts too.
    """
    ranks, latest = {sent.line: rank for rank, (_, sent, _) in enumerate(_confirmed(record))}, {}
    for member, event, batch in record.lines():
        if event.kind == DELIVERY and event.line in ranks:
            later = latest.get((member, batch.lane), event)
            if ranks[event.line] >= ranks[later.line]:
                latest[member, batch.lane] = event
            elif not record.programs[member].lost_between(later.at, event.at) and within_the_models(
                record, min(batch.place[0], record.batches[later.line.batch].place[0]), batch.at
            ):
                text = f"{member} got {record.tell(event.line)} after {record.tell(later.line)}"
                raise Violation("confirmed and reversed", text)


def within_the_models(record, number, since, down=()):
    """Whether each certificate from this one on allows the faults that its members have had since then.

    A run keeps within the newest model by itself. It does not ask whether an earlier group could bear what
    befalls its members later, when they may not yet have passed on what they hold. They have done so once
    the next group has been whole and at rest, unless they were `down` by then. A removal is no fault.
    """
    passed = record.certificates_from(number)
    for terms, following in zip(passed, [*passed[1:], None], strict=True):
        roster, newest = set(terms.roster), passed[-1]
        if (roster, terms.faults) == (set(newest.roster), newest.faults):
            faulty = set()
        else:
            until = record.next_reunion(max(following.at, since))
            lost = (member for member in roster if record.programs[member].lost_between(since, until))
            away = (
                each
                for each in down
                if record.programs[each].was_down(until) or record.has_left_in_vain(each)
            )
            faulty = {*lost, *away} & roster
        if not terms.faults.allow(record.liars & roster, faulty):
            return False
    return True


def _lacking(record, correct):
    """Each confirmed line that a correct member lacks, although the faults have left a holder.

    Until its epoch is closed, one holder that runs is enough, even a removed one after too many faults.
    """
    got = {member: {event.line for event in record.programs[member].events} for member in correct}
    for origin, sent, batch in _confirmed(record):
        members = [
            member
            for member in correct
            if sent.line not in got[member] and not record.awaits_a_holder(member, batch, correct)
        ]
        if not members:
            continue
        down = list(filter(record.is_lost, record.programs))
        is_offered = not record.is_closed(batch) and any(
            record.programs[each].runs for each in record.holders(sent.line)
        )
        if is_offered or within_the_models(record, batch.place[0], batch.at, down):
            for member in members:
                yield member, batch, f"{member} lacks {record.tell(sent.line)}, which {origin} confirmed"


def confirmed_arrives(record, correct):
    """A confirmed line reaches every correct member, unless a share was agreed after it in its lane.

    A removed key keeps no share once its epochs are closed, or a disk would grow with every removal. So a
    full history may drop its lines before a new folder or a slow program gets them.
    """
    for member, batch, lack in _lacking(record, correct):
        if record.has_no_share(batch):
            program = record.programs[member]
            overtaken = (each for each in program.events if each.kind == MISSED and each.origin is None)
            began = max(each.at for each in (program.incarnations[0], *program.losses(), *overtaken))
            if began >= record.closed_at(batch):
                continue
        later = (each for each in record.lane(batch.lane) if (each.at, each.place) > (batch.at, batch.place))
        if sum(each.size for each in record.agreed(later)) < record.share:
            raise Violation(f"confirmed and lost{' in a closed epoch' * record.is_closed(batch)}", lack)


def skips_have_evidence(record, correct):
    """Where every history has room for everything, no confirmed line is skipped, however slow the links."""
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
    """A line that was confirmed before a member lost its folder is no `delivery` there a second time.

    If its origin has gone back to an earlier certificate, only that one's model tells it whom to ask.
    """
    confirmed = {sent.line: sent for _, sent, _ in _confirmed(record)}
    seen = {}
    for member, event, batch in record.lines():
        earlier, sent = seen.get((member, event.line)), confirmed.get(event.line)
        seen[member, event.line] = event
        if earlier and sent and event.kind == DELIVERY:
            since = record.programs[member].incarnations[earlier.incarnation + 1 : event.incarnation + 1]
            could_know = all(sent.confirmed_at < each.at for each in since)
            ran = (number for at, number in record.programs[batch.origin].ran if batch.at < at < event.at)
            first = min([batch.place[0], *ran])
            if could_know and within_the_models(record, first, batch.at):
                raise Violation(
                    "confirmed twice", f"{record.tell(event.line)} is a second delivery at {member}"
                )


CHECKS = (order_on_one_folder, order_across_folders, confirmed_in_order, confirmed_comes_once)
CHECKS_AT_REST = (confirmed_arrives, skips_have_evidence)
