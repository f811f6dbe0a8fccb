"""What happened in a run: what programs sent and got back, what was signed, and what crossed the links.

It is plain data, and knows nothing of the machine. A member is one key, labelled `a`, and `a2` once the name
`a` has passed to a second key. Times are the simulator's true seconds, and clocks are members' microseconds.
"""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

DELIVERY, REPLAYED, EXPIRED, MISSED = "delivery", "replayed", "expired", "missed"
EARLIER = "earlier"  # the origin of every broadcast from before an upgrade. Their payloads count from 1


class Violation(Exception):
    def __init__(self, promise, text):
        super().__init__(promise, text)
        self.promise, self.text = promise, text

    def __str__(self):
        return f"{self.promise}: {self.text}"


class Terms(NamedTuple):
    """A certificate, and what the run did under it."""

    number: int
    at: float
    roster: tuple[str, ...]
    faults: object  # a `Faults`
    plans: dict  # for each origin, its protocol and the members by rank
    prefixes: dict  # only for the origins that are restricted
    closed_before: int = 0


class Batch(NamedTuple):
    hash: bytes
    at: float
    origin: str
    urgent: bool
    place: tuple[int, int, int]  # certificate, round and slot
    parent: bytes | None
    count: int  # of lines
    size: int  # what it counts for in a window
    payloads: tuple[bytes, ...] | None = None  # known only of what a liar has made up
    joins: tuple[bytes, ...] = ()  # the other heads that it follows
    run: int = 0

    @property
    def lane(self):
        return self.origin, self.urgent

    def __str__(self):
        number, round, slot = self.place
        return f"{self.origin}{'!' * self.urgent}:{number}.{round}/{slot}#{self.hash.hex()[:4]}"


class Line(NamedTuple):
    batch: bytes
    index: int


@dataclass
class Sent:
    at: float
    incarnation: int
    payload: bytes
    urgent: bool
    clock: int
    expires: int | None
    number: int  # of the certificate that the origin ran then
    refused: bool = False
    refused_as_removed: bool = False
    refused_at: float | None = None  # if it had waited
    line: Line | None = None  # set by `accepted`
    accepted_at: float | None = None
    confirmed_at: float | None = None
    failed_at: float | None = None  # when its origin said that it will never be confirmed


class Event(NamedTuple):
    at: float
    incarnation: int
    kind: str
    position: int
    origin: str | None  # a name, which says nothing of the key
    clock: int  # the reader's
    logged_in: int | None = None  # a certificate that the member had entered before it logged this
    line: Line | None = None
    id: str = ""
    version: str = ""
    payload: bytes = b""
    time: int = 0
    expires: int | None = None
    count: int = 0


class Reading(NamedTuple):
    """What a further reader got. It reads whenever the first does, until the member stops."""

    incarnation: int
    before: int  # how many events the first had got when it began
    events: list[Event]


@dataclass
class Incarnation:
    """One start of a member."""

    at: float
    after: int | None = None
    clock_error: float = 0
    known: float = inf  # the newest certificate that it then had in its files, or ran
    first_start: bool = False  # and enough peers have answered to deny it
    was_told_first: bool = False
    kept_until: float | None = None  # if its folder was lost: when the copy was made, or -1 for an empty one
    empty: bool = False  # it began on an empty folder, or on a copy, which it can tell as well
    left: bool = False  # it ended by itself, since it had been removed
    refused: bool = False  # its `after` was refused, and it went on without
    ended_at: float | None = None
    shown: dict[tuple, tuple] = field(
        default_factory=dict
    )  # by lane: the highest place that peers showed at once
    # By lane: when it had its origin's word on disk. By lane and run, if that was not yet informed.
    met: dict[tuple, float] = field(default_factory=dict)
    heard: dict[str, float] = field(default_factory=dict)  # by peer: when its first status came
    timed: dict[str, float] = field(default_factory=dict)  # by peer: when it first showed its clock


@dataclass
class Program:
    name: str
    incarnations: list[Incarnation] = field(default_factory=list)
    sent: list[Sent] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    entered: dict[tuple[int, int], float] = field(default_factory=dict)  # when it began each epoch
    ran: list[tuple[float, int]] = field(default_factory=list)  # certificates, each with since when
    told: int = 0  # the newest certificate that its files or a peer have given it
    clock_errors: list[tuple[float, float]] = field(default_factory=list)  # each with since when
    has_short_history: bool = False  # it has run with less than the usual history
    converted: int = 0  # how many broadcasts of an earlier release its first folder had
    imported: list[Event] = field(default_factory=list)  # the events about those
    inherited: int = 0  # how many of `events` came under an earlier key, on the same folder
    further: list[Reading] = field(default_factory=list)

    def succeed(self, earlier):
        self.incarnations, self.events = [*earlier.incarnations], [*earlier.events]
        self.imported, self.inherited = [*earlier.imported], len(earlier.events)
        self.has_short_history = earlier.has_short_history

    @property
    def is_down(self):
        return self.was_down(inf)

    @property
    def runs(self):
        return any(each.ended_at is None for each in self.incarnations[-1:])

    def has_old(self, number, at=inf):
        """Whether its folder has that broadcast of an earlier release."""
        times = [each.at for each in self.imported if each.payload == b"%d" % number and each.at <= at]
        return any(self.still_has(each, at) for each in [0] * (number <= self.converted) + times)

    def was_down(self, at):
        """Whether it had never started, or had last been stopped by force."""
        last = next((each for each in reversed(self.incarnations) if each.at <= at), None)
        return last is None or (last.ended_at is not None and last.ended_at <= at and not last.left)

    def sent_by_this_run(self):
        return [each for each in self.sent if each.incarnation == len(self.incarnations) - 1]

    def was_blank_since(self, at):
        """Whether it has started on an empty folder without `--first-start`, which looks like a loss."""
        return any(each.empty and not each.first_start and each.at >= at for each in self.incarnations)

    def losses(self):
        return [incarnation for incarnation in self.incarnations if incarnation.kept_until is not None]

    def lost_between(self, first, last):
        return any(first <= incarnation.at <= last for incarnation in self.losses())

    def still_has(self, at, until=inf):
        """Whether its folder still has what it wrote at that time."""
        return not any(each.kept_until <= at <= each.at <= until for each in self.losses())


class Vote(NamedTuple):
    at: float
    sender: str
    receiver: str
    batch: bytes
    type: int


class Health(NamedTuple):
    at: float
    member: str
    states: dict[str, str]  # by peer
    unconfirmed: int = 0
    faults_left: int = 0
    warnings: tuple[str, ...] = ()
    incarnation: int = 0


@dataclass
class Record:
    share: int
    stuck_seconds: float = 10
    most_waiting: int = 65_536  # batches of one lane that an origin keeps waiting for `confirmed`
    now: float = 0
    certificates: dict[int, Terms] = field(default_factory=dict)
    programs: dict[str, Program] = field(default_factory=dict)
    liars: set[str] = field(default_factory=set)  # a stolen key is one
    batches: dict[bytes, Batch] = field(default_factory=dict)
    votes: list[Vote] = field(default_factory=list)
    vouches: dict[bytes, dict[str, float]] = field(default_factory=dict)  # when each member first did
    receipts: dict[bytes, dict[str, float]] = field(default_factory=dict)  # when each first said it holds it
    readies: dict[tuple, dict[str, float]] = field(default_factory=dict)  # by epoch: when each signed for it
    wills: dict[str, list[tuple[str, float]]] = field(default_factory=dict)  # by key: who got it, and when
    healths: list[Health] = field(default_factory=list)
    rests: list[float] = field(default_factory=list)  # when the group was last judged to be at rest
    reunions: list[float] = field(default_factory=list)  # the rests at which no honest member was away
    is_cramped: bool = False  # some history may be full
    troubles: list[float] = field(default_factory=list)  # times at which some fault was in force
    is_overdue: bool = False  # the group has had time to rest, so a lane that waits will go on waiting

    def certificates_from(self, number):
        return [terms for terms in self.certificates.values() if terms.number >= number]

    def last_health(self, member):
        return next(each for each in reversed(self.healths) if each.member == member)

    def honest(self):
        """The programs of the members that never lie."""
        return [(member, each) for member, each in self.programs.items() if member not in self.liars]

    def lines(self):
        """Every event about a line at an honest member, with the member and the batch."""
        for member, program in self.honest():
            for event in program.events[program.inherited :]:
                if event.kind != MISSED:
                    yield member, event, self.batches[event.line.batch]

    def ancestry(self, batch):
        """The batch and its ancestors, as far as they were signed."""
        while batch is not None:
            yield batch
            parent = self.batches.get(batch.parent)
            batch = parent if parent and parent.lane == batch.lane else None

    def brought_by(self, batches):
        """Their hashes, and those of all that they follow or join."""
        found, left = set(), [each.hash for each in batches]
        while left:
            if (batch := self.batches.get(left.pop())) and batch.hash not in found:
                found.add(batch.hash)
                left += [batch.parent, *batch.joins]
        return found

    def before(self, line):
        """The line before this one in its chain, if there is one."""
        if line.index:
            return Line(line.batch, line.index - 1)
        ancestors = (each for each in self.ancestry(self.batches[line.batch]) if each.hash != line.batch)
        return next((Line(each.hash, each.count - 1) for each in ancestors if each.count), None)

    def window(self, batch):
        """The batch and just enough ancestors to fill a share."""
        window, size = [], 0
        for each in self.ancestry(batch):
            window.append(each)
            size += each.size
            if size >= self.share:
                break
        return window

    def old_before(self, batches):
        """For each lane, the place before which these batches make everything old."""
        places, batches = {}, list(batches)
        parents = {batch.parent for batch in batches}
        for batch in (each for each in batches if each.hash not in parents):
            first = self.window(batch)[-1]
            if first.parent is not None:
                places[batch.lane] = max(first.place, places.get(batch.lane, first.place))
        return places

    def covered(self, words):
        """For each batch, when each member first gave such a word for it or for a descendant."""
        covered = {hash: dict(members) for hash, members in words.items()}
        for batch in reversed(self.batches.values()):
            parent = covered.setdefault(batch.parent, {})
            for member, at in covered.setdefault(batch.hash, {}).items():
                parent[member] = min(at, parent.get(member, at))
        return covered

    def agreed(self, batches):
        """Those that an honest member has delivered or a quorum has vouched for. A liar may sign any."""
        delivered, vouchers = {batch.hash for _, _, batch in self.lines()}, self.covered(self.vouches)
        return [
            batch
            for batch in batches
            if batch.hash in delivered
            or any(
                vouchers[batch.hash]
                and terms.faults.is_quorum(terms.roster, {*vouchers[batch.hash], *self.liars})
                for terms in self.certificates_from(batch.place[0])
            )
        ]

    def first_recent_place(self, lane):
        return self.old_before(self.agreed(self.lane(lane))).get(lane, ())

    def lane(self, lane):
        return [batch for batch in self.batches.values() if batch.lane == lane]

    def heads(self, lane):
        batches = self.lane(lane)
        parents = {batch.parent for batch in batches}
        return [batch for batch in batches if batch.hash not in parents]

    def joined(self, member):
        return min(terms.number for terms in self.certificates.values() if member in terms.roster)

    def removal(self, member):
        """The certificate that has removed the member, if one has."""
        later = (terms for terms in self.certificates.values() if terms.number > self.joined(member))
        return next((terms for terms in later if member not in terms.roster), None)

    def is_lost(self, member):
        return self.programs[member].is_down or self.has_left_in_vain(member)

    def looks_cut_off(self, member):
        """Whether it is lost, or has left and all that were given its will have failed. Both look alike."""
        given = self.wills.get(member, ())
        is_forgotten = given and not any(
            heir not in self.liars and self.programs[heir].runs and self.programs[heir].still_has(at)
            for heir, at in given
        )
        return self.is_lost(member) or bool(is_forgotten and not self.programs[member].runs)

    def has_left_in_vain(self, member):
        """Whether its folder was thrown away, and all to whom it could hand over have failed.

        An old key must stop before its successor can take its address, so it reaches only the other members.
        If they all fail before the group has been whole, as the partner in a pair may, and the successor does
        not get the old folder, no disk is left that knows anything of it.
        """
        program, removal = self.programs[member], self.removal(member)
        if not (removal and any(each.left for each in program.incarnations)):
            return False
        others = {each for each in removal.roster if self.programs[each].name != program.name}
        is_discarded = any(not self.programs[heir].inherited for heir in set(removal.roster) - others)
        until = self.next_reunion(removal.at)
        return (
            is_discarded
            and all(
                each in self.liars
                or self.programs[each].was_down(until)
                or self.programs[each].lost_between(removal.at, until)
                for each in others
            )
            and removal.faults.allow(crashers=others)
        )

    def names_any(self, member, others):
        """Whether one of the member's latest warnings lists one of them."""
        lists = (text.rpartition(": ")[2] for text in self.last_health(member).warnings)
        names = {each.partition(" (")[0] for text in lists for each in text.split(", ")}
        return any(self.programs[each].name in names for each in others)

    def next_reunion(self, at):
        return min((each for each in self.reunions if each > at), default=self.now)

    def last_reunion(self, at):
        return max((each for each in self.reunions if each <= at), default=-1)

    def is_unrecovered(self, member, at):
        """Whether it had lost a folder by then, and the whole group had not come to rest since."""
        return self.programs[member].lost_between(self.last_reunion(at), at)

    def awaited_place(self, waiter, lane, correct):
        """The first place at which the lane may wait, since an old batch may be left only at absent members.

        A lane is delivered in order, so to go on would be to skip that batch for good, on no evidence but
        silence. There is evidence, and so no wait, if the batch's origin is correct and has had it, or if
        correct members that cannot all be taken for liars are past it. Nor may one correct member wait
        where another has skipped. Health must name a possible holder.
        """
        passed = self.certificates_from(self.certificates[max(self.certificates)].closed_before)
        absent = [member for member, program in self.programs.items() if program.is_down]
        hiding = {
            each for terms in passed if terms.faults.may_hide(terms.roster, absent) for each in terms.roster
        }
        awaited = [each for each in absent if each in hiding and self.names_any(waiter, [each])]
        if not (self.is_overdue and awaited):
            return None
        has = {member: set() for member in correct}
        for member, event, batch in self.lines():
            if batch.lane == lane and member in correct and self.programs[member].still_has(event.at):
                has[member].add(batch)
        old_before = self.first_recent_place(lane)
        for batch in sorted(self.lane(lane), key=lambda each: each.place):
            past = {member for member in correct if any(each.place >= batch.place for each in has[member])}
            if waiter not in past and any(batch not in has[member] for member in past):
                return None
            is_kept = any(
                batch in has[member] and not self.programs[member].has_short_history for member in past
            )
            is_decided = is_kept or lane[0] in past or not passed[-1].faults.allow(past)
            is_lacking = batch.place < old_before and batch not in has[waiter]
            if is_lacking and not is_decided and any(self.has_had(member, batch) for member in awaited):
                return batch.place
        return None

    def awaits_a_holder(self, waiter, batch, correct):
        place = self.awaited_place(waiter, batch.lane, correct)
        return place is not None and place <= batch.place

    def holders(self, line, at=inf):
        """The honest members that have delivered it on the folders which they have at that time."""
        return {
            member
            for member, program in self.honest()
            if any(
                each.line == line and each.at <= at and program.still_has(each.at, at)
                for each in program.events
            )
        }

    def has_had(self, member, batch):
        """Whether it has signed, acknowledged or delivered the batch. Its peers cannot see a later loss."""
        return (
            member == batch.origin
            or member in self.receipts.get(batch.hash, ())
            or any(each.line and each.line.batch == batch.hash for each in self.programs[member].events)
        )

    def has_no_share(self, batch):
        """Whether its key is removed and its epoch closed, and a member that has had it may lack the room."""
        short = (member for member, program in self.honest() if program.has_short_history)
        is_void = self.removal(batch.origin) and self.is_closed(batch)
        return bool(is_void) and any(self.has_had(member, batch) for member in short)

    def is_troubled(self, first, last):
        """Whether there was a fault between these times, or one that the group had not yet got over."""
        calm = self.last_reunion(first)
        restarts = (each.at for program in self.programs.values() for each in program.incarnations[1:])
        return any(calm <= at <= last for at in (*self.troubles, *restarts))

    def is_closed(self, batch):
        return any(batch.place[0] < terms.closed_before for terms in self.certificates.values())

    def closed_at(self, batch):
        closings = (terms.at for terms in self.certificates.values() if batch.place[0] < terms.closed_before)
        return min(closings, default=inf)

    def is_overrun(self, terms):
        """Whether it has more liars than it allows. One that turns later can still lie in its name."""
        return not terms.faults.allow(self.liars & set(terms.roster))

    def is_unproven(self, number):
        """Whether the protocol of a certificate may have met more than it was proven for.

        A member that has lost its folder may sign or vote twice, unless it had never run that certificate.
        """
        terms = self.certificates[number]
        programs = (self.programs[member] for member in terms.roster if member in self.programs)
        return self.is_overrun(terms) or any(each.lost_between(terms.at, self.now) for each in programs)

    def tell(self, line):
        return f"line {line.index} of {self.batches[line.batch]}"
