"""The promises that hold once the group is at rest: every line has arrived, or is rightly `missed`.

`correct` names the members of the newest certificate that run and do not lie. The rest are within its model.
"""

from collections import Counter
from functools import cache, partial

from testbed.controller.judge.record import MISSED, Line, Violation

FLOOD_SHARES = 4


def owed(record, correct):
    """The lines that must reach every correct member, each with the reason."""
    lines = {}
    for member, program in record.honest():
        for each in program.sent:
            if each.line and member in correct and program.still_has(each.accepted_at):
                lines[each.line] = f"{member} accepted"
            elif each.confirmed_at is not None and _survives(record, each.line, each.confirmed_at):
                lines[each.line] = f"{member} confirmed"
    for member, event, batch in record.lines():
        if member in correct and record.programs[member].still_has(event.at):
            lines[event.line] = f"{member} delivered"
        elif record.certificates[batch.place[0]].faults.uniform and _survives(record, event.line, event.at):
            lines.setdefault(event.line, f"{member} delivered under a uniform model")
    return lines


def _survives(record, line, at):
    """Whether a correct holder must be left of what was confirmed, or uniformly delivered, at that time.

    That takes quorums that outnumber the faults, and no change of roster or model. Once the group has rested,
    every correct member has the line, and it is owed as their delivery.
    """
    if any(rest >= at for rest in record.rests):
        return False
    first = record.certificates[record.batches[line.batch].place[0]]
    passed = [terms for terms in record.certificates.values() if terms.number >= first.number]
    alike = all((terms.roster, terms.faults) == (first.roster, first.faults) for terms in passed)
    return alike and first.faults.quorums_survive(first.roster) and not record.is_overrun(first)


def _is_flooded(record, lane):
    """Whether its forks reach four shares: the heads' windows, and all that is not on every branch."""
    heads = record.heads(lane)
    if len(heads) < 2:
        return False
    if (
        lane[0] not in record.liars
    ):  # its highest branch is no fork, however long, except where another meets it
        places = Counter(each.place for each in record.lane(lane))
        main = {each.hash for each in record.ancestry(max(heads, key=lambda head: head.place))}
        forks = (each for each in record.lane(lane) if each.hash not in main or places[each.place] > 1)
        return sum(each.size for each in forks) >= FLOOD_SHARES * record.share
    trunk = set.intersection(*({each.hash for each in record.ancestry(head)} for head in heads))
    trunk -= {each.hash for head in heads for each in record.window(head)}
    return (
        sum(each.size for each in record.lane(lane) if each.hash not in trunk) >= FLOOD_SHARES * record.share
    )


class _Account:
    """What one program has, and what it may lack."""

    def __init__(self, record, member):
        self._record = record
        self._is_flooded = cache(partial(_is_flooded, record))
        events = record.programs[member].events
        self.got = {event.line for event in events if event.kind != MISSED}
        self.missed = list({event.position: event for event in events if event.kind == MISSED}.values())
        self._old_before = record.old_before(
            record.batches[each] for each in {line.batch for line in self.got}
        )

    def reports(self, origin):
        return [event for event in self.missed if event.origin in (self._record.programs[origin].name, None)]

    def may_miss(self, batch):
        old = batch.lane in self._old_before and batch.place < self._old_before[batch.lane]
        return old or self._is_flooded(batch.lane)


def _is_shut_out(record, line, correct, reported_at):
    """Whether its epoch is closed, and those that are sure to hold it could be liars that have made it up.

    So it is if only liars had it when it was reported. They may serve it to a peer later, or never.
    """
    batch, newest = record.batches[line.batch], record.certificates[max(record.certificates)]
    was_withheld = batch.origin in record.liars and not record.holders(line, reported_at)
    return record.is_closed(batch) and (
        record.has_no_share(batch)
        or newest.faults.allow(record.holders(line) & set(correct))
        or (was_withheld and record.closed_at(batch) <= reported_at)
    )


def all_arrive(record, correct):
    """Every line that is owed has reached every correct member, unless it is old, flooded or closed."""
    lines = owed(record, correct)
    for member in correct:
        account = _Account(record, member)
        for line, reason in lines.items():
            if line not in account.got:
                batch = record.batches[line.batch]
                if record.awaits_a_holder(member, batch, correct):
                    continue
                lack = f"{member} lacks {record.tell(line)}, which {reason}"
                if not account.reports(batch.origin):
                    raise Violation("totality", lack)
                if not (
                    account.may_miss(batch)
                    or _is_shut_out(
                        record, line, correct, max(each.at for each in account.reports(batch.origin))
                    )
                ):
                    raise Violation("needless miss", f"{lack}, and which is neither old, flooded nor closed")


def counts_are_true(record, correct, forks_too=False):
    """Where an origin has one chain, `missed` counts no less than a program lacks, and no more.

    With `forks_too` it counts no less after a fork, unless the lane is flooded. Where the model has liars,
    it takes an honest set's word for a fork's lines, and a liar may sign any totals. The rules prove that.
    A program that has lost its folder or its position may be told of lines that it has had. So may one
    whose member has dropped a closed epoch's hashes, if an old copy or too many liars name a batch there.
    Each such report may be too high only by the lines of the closed epochs.
    """
    lines = owed(record, correct)
    lanes = {each.lane for each in record.batches.values()}
    forked = {lane[0] for lane in lanes if len(record.heads(lane)) > 1}
    unsure = {record.programs[origin].name for origin in forked | record.liars}
    faults, uncounted = record.certificates[max(record.certificates)].faults, unsure
    if forks_too:
        uncounted = {record.programs[lane[0]].name for lane in lanes if _is_flooded(record, lane)}
        if faults.has_liars:
            uncounted |= {record.programs[origin].name for origin in record.liars}
            for line in [line for line in lines if record.batches[line.batch].origin in forked]:
                if faults.allow(record.holders(line) & set(correct)):
                    del lines[line]
    for member in correct:
        account, program = _Account(record, member), record.programs[member]
        resumed = not program.losses() and all(
            incarnation.after is not None for incarnation in program.incarnations[1:]
        )
        for name in {event.origin for event in account.missed} - uncounted - {None}:
            batches = [each for each in record.batches.values() if record.programs[each.origin].name == name]
            absent = {Line(each.hash, at) for each in batches for at in range(each.count)} - account.got
            counts = [event.count for event in account.missed if event.origin == name]
            unnamed = sum(event.count for event in account.missed if event.origin is None)
            if sum(counts) + unnamed < (least := len(absent & lines.keys())):
                raise Violation(
                    "missed count", f"{member} lacks {least} lines of {name}, and is told of {counts}"
                )
            if name in unsure:
                continue
            if absent:  # it has skipped, so too many liars can add to its count
                first, *further = (event for event in account.missed if event.origin == name)
                counts = [first.count, *(e.count for e in further if not _is_overrun(record, program, e))]
            untouched = not any(each.losses() for each in record.programs.values())
            misled = all(_is_misled(record, program, each) for each in account.missed if each.origin == name)
            exact = resumed and ((untouched and not misled) or not any(map(record.is_closed, batches)))
            closed = 0 if exact else sum(each.count for each in batches if record.is_closed(each))
            excess = sum(max(0, count - closed) for count in counts)
            if resumed and (excess > len(absent) or (exact and not absent)):
                text = f"{member} lacks at most {len(absent)} lines of {name}, and is told of {counts}"
                raise Violation("missed count", text)


def _is_overrun(record, program, event):
    """Whether its member was then running a certificate with too many liars."""
    entered = [epoch[0] for epoch, at in program.entered.items() if at <= event.at]
    return bool(entered) and record.is_overrun(record.certificates[max(entered)])


def _is_misled(record, program, event):
    """Whether its member had by then run a certificate that closes epochs, and has too many liars."""
    entered = (record.certificates[epoch[0]] for epoch, at in program.entered.items() if at <= event.at)
    return any(terms.closed_before and record.is_overrun(terms) for terms in entered)


def _unbelievable(record, member, at):
    """How many broadcasts of an earlier release it lacked, whose remaining holders could all be liars."""
    program = record.programs[member]
    running = max(number for since, number in program.ran if since <= at)
    present = {
        peer
        for peer, each in record.honest()
        if not any(run.left and run.ended_at <= at for run in each.incarnations)
    }
    newest, count = record.certificates.get(running) or record.certificates[record.joined(member)], 0
    for number in range(1, max(each.converted for each in record.programs.values()) + 1):
        holders = {peer for peer in present if record.programs[peer].has_old(number, at)}
        removed = holders - set(newest.roster)
        count += (
            member not in holders
            and newest.faults.allow(holders - removed)
            and all(terms.faults.allow(removed & set(terms.roster)) for terms in record.certificates.values())
        )
    return count


def missed_has_a_cause(record):
    """At any moment: a `missed` takes a lane that has outgrown its share, a flood, or a closed epoch.

    Or it counts unsigned history that too few are left to attest, which is better reported than passed over.
    """
    for member, program in record.honest():
        reports = [event for event in program.events if event.kind == MISSED]
        first = {event.origin: event for event in reversed(reports) if event.origin}
        # Holders of unsigned history may return, so that cause, unlike the others, can end.
        for event in [*first.values(), *(each for each in reports if each.origin is None)]:
            signed = [
                batch
                for batch in record.batches.values()
                if batch.at <= event.at and event.origin in (record.programs[batch.origin].name, None)
            ]
            flooded = any(_is_flooded(record, lane) for lane in {batch.lane for batch in signed})
            if flooded or any(map(record.is_closed, signed)) or record.old_before(signed):
                continue
            told = sum(each.count for each in reports if each.at == event.at)
            if event.origin is not None or told > _unbelievable(record, member, event.at):
                raise Violation("needless miss", f"{member} missed lines of {event.origin} with no cause")


CHECKS = (missed_has_a_cause,)
CHECKS_AT_REST = (all_arrive, counts_are_true)
