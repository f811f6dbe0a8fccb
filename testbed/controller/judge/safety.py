"""The promises about what a program is given. They hold at every moment, whoever lies."""

from collections import Counter
from itertools import pairwise

from testbed.controller.judge.clocks import may_doubt_its_clock
from testbed.controller.judge.record import DELIVERY, EXPIRED, MISSED, REPLAYED, Violation

NEVER = float("inf")


def no_forgery(record):
    """Nothing is delivered that its origin did not sign, and an origin signs a line only once."""
    sent = {
        member: Counter(each.payload for each in p.sent if not each.refused) for member, p in record.honest()
    }
    accepted = {each.line: each for _, program in record.honest() for each in program.sent if each.line}
    signed = {}
    for member, program in record.honest():
        for event in program.events:
            if event.kind == MISSED:
                continue
            batch = record.batches.get(event.line.batch)
            if batch is None or event.line.index >= batch.count:
                raise Violation("forgery", f"{member} got {event.payload[:30]}, which nobody signed")
            if event.line in accepted:
                genuine = event.payload == accepted[event.line].payload
            elif batch.payloads is not None:
                genuine = event.payload == batch.payloads[event.line.index]
            else:
                genuine = batch.origin in record.liars or event.payload in sent[batch.origin]
            if not genuine or event.origin != record.programs[batch.origin].name:
                raise Violation("forgery", f"{member} got {event.payload[:30]} of {event.origin} as {batch}")
            signed.setdefault((batch.origin, event.payload), set()).add(event.line)
    for (origin, payload), lines in signed.items():
        if origin not in record.liars and len(lines) > sent[origin][payload]:
            raise Violation("signed again", f"{payload[:30]} of {origin} has {len(lines)} ids")


def one_id(record):
    """An id has one payload, version, time and expiry, and no two broadcasts share an id or a version."""
    facts, owners = {}, {}
    for member, event, _ in record.lines():
        fact = event.id, event.version, event.payload, event.time, event.expires
        if facts.setdefault(event.line, fact) != fact:
            raise Violation("one id", f"{member} differs from another on {record.tell(event.line)}")
        if any(owners.setdefault(name, event.line) != event.line for name in (event.id, event.version)):
            raise Violation("one id", f"{record.tell(event.line)} shares its id or version at {member}")
    for member, program in record.honest():
        lines = [each.line for each in program.sent if each.line]
        if len(set(lines)) < len(lines):
            raise Violation("one id", f"{member} has accepted two lines under one id")


def once(record):
    """An id is a `delivery` only the first time, and a program that gives its position gets it only once."""
    for member, program in record.honest():
        last = {}
        for event in program.events:
            if event.kind == MISSED:
                continue
            earlier = last.get(event.line)
            last[event.line] = event
            if earlier is None:
                continue
            since = program.incarnations[earlier.incarnation + 1 : event.incarnation + 1]
            lost = [incarnation for incarnation in since if incarnation.kept_until is not None]
            if not lost and all(incarnation.after is not None for incarnation in since):
                raise Violation("once", f"{member} got {record.tell(event.line)} twice")
            if event.kind == DELIVERY and not _may_look_new(
                record, record.batches[event.line.batch], lost, since
            ):
                raise Violation("once", f"{record.tell(event.line)} is a second delivery at {member}")


def _may_look_new(record, batch, lost, since):
    """After a lost folder, a false first start may repeat any line.

    So may an origin that lies or has lost its own folder, unless a peer in reach has shown the batch.
    """
    if any(incarnation.first_start for incarnation in lost):
        return True
    forgot = record.programs[batch.origin].lost_between(batch.at, record.now)
    shown = (
        since[-1] in lost and since[-1].after is None and since[-1].shown.get(batch.lane, ()) >= batch.place
    )
    return bool(lost) and (forgot or batch.origin in record.liars) and not shown


def in_order(record):
    """A line comes after those before it in its chain. Any that is passed over is first reported."""
    for member, program in record.honest():
        seen, passed, reported, incarnation, of_this_incarnation = set(), {}, set(), None, set()
        for event in program.events:
            if event.kind == MISSED:
                reported.add(event.origin)
                continue
            if event.incarnation != incarnation:
                incarnation, of_this_incarnation = event.incarnation, set()
            overtaken = event.line in passed and event.line not in seen
            if event.line in of_this_incarnation or (
                overtaken and not program.lost_between(passed[event.line], event.at)
            ):
                raise Violation("order", f"{member} got {record.tell(event.line)} after a later line")
            seen.add(event.line)
            line = record.before(event.line)
            if line and line not in seen and not reported & {event.origin, None}:
                raise Violation("order", f"{member} passed over {record.tell(line)} with no `missed`")
            while line and line not in of_this_incarnation:
                of_this_incarnation.add(line)
                passed.setdefault(line, event.at)
                line = record.before(line)


def accepted_in_order(record):
    """An origin that has never lost its folder chains its lines in the order in which it was given them."""
    for member, program in record.honest():
        for urgent in (False, True):
            lines = [each.line for each in program.sent if each.line and each.urgent == urgent]
            for line in lines:
                batch = record.batches.get(line.batch)
                if batch is None or batch.lane != (member, urgent) or line.index >= batch.count:
                    raise Violation(
                        "accepted", f"{member} accepted a line that it has not signed in its lane"
                    )
            for earlier, later in pairwise(lines):
                line = later
                while line and line != earlier:
                    line = record.before(line)
                if not line and not program.losses():
                    raise Violation(
                        "accepted", f"{record.tell(later)} does not follow {record.tell(earlier)}"
                    )


def delivered_as_accepted(record):
    """Lines that one folder accepted in a lane are never deliveries in another order, even across a fork."""
    accepted = {each.line: each for _, program in record.honest() for each in program.sent if each.line}
    ranks, latest = {line: rank for rank, line in enumerate(accepted)}, {}
    for member, event, batch in record.lines():
        if event.kind == DELIVERY and event.line in accepted:
            later = latest.setdefault((member, batch.lane), event)
            if ranks[event.line] >= ranks[later.line]:
                latest[member, batch.lane] = event
                continue
            times = accepted[event.line].accepted_at, accepted[later.line].accepted_at
            if not record.programs[batch.origin].lost_between(*times) and not record.programs[
                member
            ].lost_between(later.at, event.at):
                raise Violation(
                    "order", f"{member} got {record.tell(event.line)} after {record.tell(later.line)}"
                )


def versions_rise(record):
    """Versions rise along a chain, and with a new key. A line carries its origin's clock."""
    versions = {event.line: event for _, event, _ in record.lines()}
    for line, event in versions.items():
        batch = record.batches[line.batch]
        earlier = versions.get(record.before(line))
        if earlier and earlier.version >= event.version and batch.origin not in record.liars:
            raise Violation("versions", f"the version of {record.tell(line)} is not above the one before")
    honest_keys = {}
    for line in sorted(versions, key=lambda x: versions[x].version):
        name, key = versions[line].origin, record.batches[line.batch].origin
        if key not in record.liars:
            honest_keys[name] = max(record.joined(key), honest_keys.get(name, 0))
        if record.joined(key) < honest_keys.get(name, 0):
            raise Violation("versions", "a line of an origin's earlier key outranks one of a later")
    for member, program in record.honest():
        for each in program.sent:
            event = versions.get(each.line)
            if event and event.time != each.clock:
                raise Violation("time", f"{record.tell(each.line)} does not carry the clock of {member}")
            if event and event.expires != each.expires:
                raise Violation(
                    "time", f"{record.tell(each.line)} does not carry the expiry that it was given"
                )


def expiry(record):
    """A line is `expired` once the reader's clock has passed its expiry, and never before."""
    for member, event, _ in record.lines():
        if event.kind == EXPIRED:
            if event.expires is None or event.expires > event.clock:
                raise Violation("expiry", f"{record.tell(event.line)} expired too early at {member}")
        elif event.expires is not None and event.expires < event.clock:
            raise Violation("expiry", f"{member} got {record.tell(event.line)} as fresh after its expiry")


def prefixes(record):
    """A line has a prefix that its own certificate allows its origin, and no such line is refused."""
    for member, event, batch in record.lines():
        terms = record.certificates[batch.place[0]]
        if batch.origin not in terms.roster:
            raise Violation("prefixes", f"{member} got {batch}, whose certificate does not list its origin")
        if not event.payload.startswith(terms.prefixes.get(batch.origin, b"")):
            raise Violation("prefixes", f"{member} got {event.payload[:30]} from {batch.origin}")
    for member, program in record.honest():
        for each in program.sent:
            if each.refused and not _may_be_refused(record, member, each):
                raise Violation("prefixes", f"{member} refused {each.payload[:30]}")


def _has_begun(record, number, at):
    """Whether a quorum had signed for that certificate or a later one. Liars may show that to just one."""
    signers = (
        (record.certificates[epoch[0]], [member for member, since in times.items() if since <= at])
        for epoch, times in record.readies.items()
        if epoch[0] >= number
    )
    return any(terms.faults.is_quorum(terms.roster, ready) for terms, ready in signers) or any(
        since <= at and ran >= number for each in record.programs.values() for since, ran in each.ran
    )


def _may_be_refused(record, member, sent):
    """Only for what had come about by then: a narrower prefix, a removal that has begun, or a lost folder.

    An alarm cannot wait for a start to learn its past. If the clock went back, it may so rank below the lost
    folder's lines. No version is then left for a line that it has passed, which must lie between the two.
    """
    program, at = record.programs[member], sent.refused_at or sent.at
    if sent.refused_as_removed:
        removal = record.removal(member)
        return bool(removal) and _has_begun(record, removal.number, at)
    possible = (terms for terms in record.certificates_from(sent.number) if terms.at <= at)
    if not all(sent.payload.startswith(terms.prefixes.get(member, b"")) for terms in possible):
        return True
    later = program.sent[program.sent.index(sent) + 1 :]
    is_passed = any(each.urgent and each.incarnation == sent.incarnation and each.at <= at for each in later)
    return (
        is_passed
        and may_doubt_its_clock(record, member, sent, at)
        and record.is_unrecovered(member, at)
        and not sent.urgent
    )


def positions(record):
    """Positions rise, each names one event, and a folder refuses none that it gave out."""
    for member, program in record.honest():
        for index, incarnation in enumerate(program.incarnations):
            given = (event for event in program.imported + program.events if event.incarnation < index)
            giver = max(given, key=lambda event: event.at, default=None)
            if incarnation.refused and not (giver and program.lost_between(giver.at, incarnation.at)):
                raise Violation("positions", f"{member} refused a position that its own folder gave out")
        named, incarnation, last = {}, None, None
        for event in program.events:
            if event.incarnation != incarnation:
                incarnation, last = event.incarnation, program.incarnations[event.incarnation].after
            if last is not None and event.position <= last:
                raise Violation("positions", f"{member} gave position {event.position} after {last}")
            last = event.position
            if event.kind != MISSED:
                earlier = named.setdefault(event.position, event)
                if earlier.line != event.line and not program.lost_between(earlier.at, event.at):
                    raise Violation("positions", f"position {event.position} names two lines at {member}")


def replays(record):
    """`replayed` is for what may have been handled, predates the member's key, or is of a removed key."""
    for member, event, batch in record.lines():
        removal = record.removal(batch.origin)
        predates = batch.place[0] < record.joined(member)
        if event.kind == DELIVERY and predates:
            raise Violation("replayed", f"{batch} is a delivery at {member}, which joined later")
        if event.kind == DELIVERY and removal and (event.logged_in or 0) >= removal.number:
            raise Violation("replayed", f"{batch} is a delivery at {member} after its key was removed")
        if event.kind == REPLAYED and not (predates or (removal and removal.at <= event.at)):
            until = _doubtful_until(record, member, event, batch)
            if until is not None and batch.origin in record.liars:
                continue
            if until is None or all(
                old.place < batch.place for old in record.lane(batch.lane) if old.at <= until
            ):
                raise Violation("replayed", f"{batch} is new to {member}, and yet was replayed")


def _doubtful_until(record, member, event, batch):
    """What was signed after this time is new for certain. None if the program has always had a position.

    Once the whole group has rested, the origin's word counts, whether or not the machine has taken it.
    """
    incarnations = record.programs[member].incarnations[: event.incarnation + 1]
    doubts = [
        index
        for index, incarnation in enumerate(incarnations)
        if incarnation.kept_until is not None or (incarnation.after is None and not incarnation.first_start)
    ]
    if not doubts:
        return None
    if batch.origin == member:
        return incarnations[doubts[-1]].at
    words = batch.lane, (*batch.lane, batch.run)
    since = max(incarnations[doubts[-1]].at, record.certificates[record.joined(batch.origin)].at)
    met = (each.met.get(word, NEVER) for each in incarnations[doubts[-1] :] for word in words)
    return min(*met, *(at for at in record.reunions if at > since))


def _may_pass_for_history(record, terms, batch):
    """Whether a new member still lacked the closed epochs, and removed liars could pass for their holders.

    The last holders send the same as their stolen keys would, until their own certificate is closed too.
    """
    _, taker = min((event.at, member) for member, event, each in record.lines() if each == batch)
    return record.last_reunion(batch.at) < terms.at and any(
        batch.place[0] < each.closed_before and record.is_overrun(each) and taker not in each.roster
        for each in record.certificates_from(terms.closed_before)
    )


def closing_is_final(record):
    """Once every member has closed an epoch, nothing that is signed for it later is delivered.

    An agreed batch of an open epoch still brings its ancestors, and too many liars pass for an honest set.
    """
    for terms in record.certificates.values():
        since = (each for each in record.certificates.values() if each.number >= terms.number)
        if not terms.closed_before or any(map(record.is_overrun, since)):
            continue
        programs = [record.programs[member] for member in terms.roster if member not in record.liars]
        closed_at = max(
            min((at for epoch, at in each.entered.items() if epoch[0] >= terms.number), default=NEVER)
            for each in programs
        )
        if any(each.lost_between(terms.at, record.now) for each in programs):
            continue
        open_batches = (batch for batch in record.batches.values() if batch.place[0] >= terms.closed_before)
        brought = record.brought_by(record.agreed(open_batches))
        for member, _, batch in record.lines():
            is_late = member in terms.roster and batch.at > closed_at and batch.hash not in brought
            if is_late and not _may_pass_for_history(record, terms, batch):
                raise Violation(
                    "closing", f"{member} got {batch}, which was signed after its epoch was closed"
                )


CHECKS = (
    no_forgery,
    one_id,
    once,
    in_order,
    accepted_in_order,
    delivered_as_accepted,
    versions_rise,
    expiry,
    prefixes,
    positions,
    replays,
    closing_is_final,
)
