"""All that the judge knows of a run: what programs, the operator and the wire have seen, and what fate did.

A member's key has a *label*, such as "a" or "a2", whose first letter is the member's name.
"""

from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple

from testbed.streams.judge.excuses import Excuse
from testbed.streams.judge.faults import Faults

DELIVERY, REPLAYED, EXPIRED, MISSED = "delivery", "replayed", "expired", "missed"
# What a process starts on. An image is an old folder that nothing shows to be old, and a copy shows it.
NEW, SOUND, EMPTY, COPY, IMAGE = "new", "sound", "empty", "copy", "image"
RANK_DIGITS = 25  # at the start of a version, with the epoch
COUNTER_DIGITS = 16  # at the end of a version. The rest names the stream.


class Violation(Exception):
    def __init__(self, promise, text):
        super().__init__(promise, text)
        self.promise, self.text = promise, text

    def __str__(self):
        return f"{self.promise}: {self.text}"


def need(condition, promise, text):
    if not condition:
        raise Violation(promise, text)


def show(payload):
    return payload[:24].rstrip(b".").decode(errors="replace")


class Terms(NamedTuple):
    """A certificate. `gone` has all the keys that it or an earlier one has written off."""

    number: int
    at: float
    faults: Faults
    gone: frozenset[str] = frozenset()
    force: bool = False

    @property
    def roster(self):
        return self.faults.roster

    def seats(self, labels):
        """The members of this roster for which the keys act. A new key acts for its name's gone one."""
        names = {label[0] for label in labels}
        return {label for label in self.roster if label[0] in names}


@dataclass(eq=False)
class Folder:
    """What one data folder has told its programs. A copy of the folder takes a copy of this."""

    log: list["Event"] = field(default_factory=list)  # by a reader that passes `after` and never lags
    calls: list["Call"] = field(default_factory=list)  # those that it has accepted
    is_blank: bool = False  # It began empty or as a copy, and health has not been seen to say `up` since.

    def copy(self):
        return Folder(list(self.log), list(self.calls), self.is_blank)


@dataclass(eq=False)
class Run:
    """One process."""

    label: str
    folder: Folder
    start: str
    began: float
    ended: float = inf
    is_first: bool = False  # by `--first-start`
    exited: bool = False  # by itself, as a removed member does
    attested: list[float] = field(default_factory=list)
    has_met_a_strong_set: bool = False  # at a rest


class Stream(NamedTuple):
    """As it was first seen on the wire. `order` is how the versions of its broadcasts begin."""

    order: str
    label: str
    epoch: int
    at: float
    run: Run | None  # unless its key is a liar's
    blanks: frozenset[bytes] = frozenset()  # the blank folders that it names


@dataclass(eq=False)
class Call:
    """One broadcast, as its program saw it. The times of answers that have not come are infinite."""

    run: Run
    at: float
    payload: bytes
    urgent: bool = False
    id: str | None = None
    accepted_at: float = inf
    refused_at: float = inf
    confirmed_at: float = inf
    unconfirmed_at: float = inf
    given_up_by: Folder | None = None  # its own folder, or a copy of that
    # When a folder called it unconfirmed, after a copy of that folder had given the verdict.
    disowned: dict[Folder, float] = field(default_factory=dict)
    epoch: int = 0  # the one that its member ran when it was accepted
    by_a_fault: bool = False  # its member then counted as one
    holders: frozenset[str] = frozenset()  # the keys whose disks had had it by its confirmation
    expires: bool = False

    @property
    def is_alarm(self):
        return self.urgent and not self.expires

    @property
    def name(self):
        return self.run.label[0]

    def __str__(self):
        return f"{show(self.payload)} of {self.run.label}"


class Event(NamedTuple):
    """A `missed` event has the versions from `version` to `last`."""

    at: float
    run: Run
    kind: str
    position: int
    origin: str | None
    id: str = ""
    version: str = ""
    payload: bytes = b""
    last: str = ""
    count: int = 0
    late: bool = False
    overdue: bool = False  # its expiry had passed by the reader's clock
    by_a_fault: bool = False
    reach: frozenset[str] = frozenset()  # the connected peers whose whole status had arrived
    reached_at: dict[str, float] | None = None  # when, for each of them

    def covers(self, origin, version):
        return self.kind == MISSED and self.origin == origin and self.version <= version <= self.last


@dataclass
class Session:
    """One reader in one process. `after` is the position that it gave, if that was taken."""

    run: Run
    at: float
    after: int | None = None
    refused: bool = False
    events: list[Event] = field(default_factory=list)


@dataclass(eq=False)
class Reading:
    """A program that outlives its member's processes and folders. It keeps a position, or has a `name`."""

    name: str | None = None
    sessions: list[Session] = field(default_factory=list)

    @property
    def events(self):
        return [event for session in self.sessions for event in session.events]


class Health(NamedTuple):
    epoch: int
    states: dict[str, str]  # by name
    faults_left: int
    warnings: tuple[str, ...] = ()
    closed: int = 1  # the first epoch that the member's certificates and signatures do not show to be closed


class Rest(NamedTuple):
    """A time at which the network works, and the group has had long enough to keep its promises.

    The promises concern the calls up to `since`. Later ones are the load under which they must be kept.
    """

    since: float
    runs: tuple[Run, ...]  # of the correct members that run, removed ones included
    healths: dict[str, Health]
    began: float = 0  # when the network was repaired


@dataclass
class Record:
    share: int
    is_roomy: bool = True  # no member's limit on history is ever reached
    has_even_delays: bool = True  # no link is longer than another
    slow: list[list] = field(
        default_factory=list
    )  # the label at a slow link's far end, and from when to when
    blanks: dict[bytes, float] = field(default_factory=dict)  # when each blank folder was last shown
    streams: list[Stream] = field(default_factory=list)
    batches: dict[str, Stream] = field(default_factory=dict)  # by digest, with which a broadcast's id begins
    voted: set[tuple[Run, str]] = field(
        default_factory=set
    )  # a process, and a key in whose slot it has voted
    certificates: dict[int, Terms] = field(default_factory=dict)
    runs: list[Run] = field(default_factory=list)
    calls: dict[bytes, Call] = field(default_factory=dict)  # by payload, in the order of their times
    readings: list[Reading] = field(default_factory=list)
    liars: dict[str, float] = field(default_factory=dict)  # by label: when it turned
    retired: dict[str, float] = field(default_factory=dict)  # when all knew that its epochs were closed
    lies: dict[bytes, tuple[str, float]] = field(default_factory=dict)  # by payload: who signed it, and when
    forgetting: list[tuple[str, float]] = field(default_factory=list)  # lost folders and second copies
    twins: set[str] = field(default_factory=set)  # the keys that have run twice at once
    # The payloads for which an old image voted, in a slot in which a lost life of it had voted for another.
    second_votes: dict[bytes, set[str]] = field(default_factory=dict)
    rests: list[tuple[float, tuple[Run, ...]]] = field(default_factory=list)  # when each ended, and who ran
    peace: list[list[float]] = field(default_factory=list)  # spans that begin at rest and have no fault
    broken: set[int] = field(default_factory=set)  # the epochs whose faults have gone beyond their model
    excuses: set[Excuse] = field(default_factory=set)  # that have been needed

    def excuse(self, excuse, applies=True):
        """Ask only once the plain promise has failed."""
        if applies:
            self.excuses.add(excuse)
        return bool(applies)

    @property
    def newest(self):
        return self.certificates[max(self.certificates)]

    @property
    def folders(self):
        return list(dict.fromkeys(run.folder for run in self.runs))

    def versions(self):
        """The version of each payload that some member has handed over."""
        return {event.payload: event.version for folder in self.folders for event in folder.log}

    def has_lied(self, name):
        return any(label[0] == name for label in self.liars)

    def is_stolen(self, label):
        """Whether this key lies, or a later one of its name, which can outrank all that this one has sent."""
        return any(liar[0] == label[0] and liar >= label for liar in self.liars)

    def stream_of(self, call):
        """None if its batch has never left its origin."""
        return self.batches.get((call.id or "")[:64])

    def is_outranked(self, call, by, folder=None, digits=RANK_DIGITS):
        """Whether another folder of its name has shown a stream of at least its rank. Ids break ties."""
        own = self.stream_of(call)
        return any(
            (other.order[:digits] >= own.order[:digits] if own else other.epoch >= call.epoch)
            for other in self.streams
            if other.label[0] == call.name and other.at <= by and other != own
            if not (other.run and other.run.folder is (folder or call.run.folder))
        )

    def has_met_a_blank(self, call):
        """Whether its process may have been shown a blank folder that its stream does not name."""
        own, has_liars = self.stream_of(call), self.certificates[call.epoch].faults.has_liars
        shown = {blank for blank, at in self.blanks.items() if at >= call.run.began}
        return bool(has_liars and own and shown - own.blanks)

    def share_a_stream(self, earlier, later):
        """Whether nothing has made one process open another stream, which needs a strong set of its own."""
        if earlier.run is not later.run or earlier.epoch != later.epoch:
            return False
        first, second = self.stream_of(earlier), self.stream_of(later)
        is_same = earlier is later or (first and first == second)
        return is_same or not (self.has_met_a_blank(earlier) or self.is_outranked(earlier, later.accepted_at))

    def may_lack_its_past(self, call, epoch, by):
        """Unless its process has sent more than alarms in that lane and epoch, on its name's only folder."""
        return not any(
            (other.run, other.urgent, other.epoch) == (call.run, call.urgent, epoch)
            and not (other.is_alarm or self.has_changed(epoch, by) or self.has_forgotten(call.name, by))
            for other in self.calls.values()
            if other.accepted_at <= call.at
        )

    def runs_twice(self, run):
        """Whether another process of its name has run beside it."""
        others = (other for other in self.runs if other is not run and other.label[0] == run.label[0])
        return any(other.began < run.ended and run.began < other.ended for other in others)

    def has_changed(self, epoch, by):
        return any(terms.number > epoch and terms.at <= by for terms in self.certificates.values())

    def has_forgotten(self, name, by=inf):
        return any(label[0] == name and at <= by for label, at in self.forgetting)

    def has_forgotten_since(self, label, since):
        """Whether another folder of the name has run since, which may have drained in its place."""
        return any(other[0] == label[0] and at >= since for other, at in self.forgetting)

    def has_rival_folder(self, call, by=inf):
        """Whether another folder of its name has run after a change, and so may have drained for it."""
        changed = self.certificates.get(call.epoch + 1)
        return changed is not None and any(
            run.label[0] == call.name and run.folder is not call.run.folder and run.ended >= changed.at
            for run in self.runs
            if run.began <= by
        )

    def removed_at(self, label):
        """When the operator signed the first certificate that no longer has this key."""
        joined = min(terms.number for terms in self.certificates.values() if label in terms.roster)
        later = (terms for terms in self.certificates.values() if terms.number > joined)
        return min((terms.at for terms in later if label not in terms.roster), default=inf)

    def forced_at(self, epoch):
        """When the operator closed the epoch by force."""
        later = (terms for terms in self.certificates.values() if terms.number > epoch)
        return min((terms.at for terms in later if terms.force), default=inf)

    def seat_holder(self, label):
        """The key that acts for this one: itself, or its name's next key if it is gone, or None."""
        keys = [key for terms in self.certificates.values() for key in terms.roster if key[0] == label[0]]
        return next((key for key in keys[keys.index(label) :] if key not in self.newest.gone), None)

    def is_beyond_the_model(self, epoch):
        """Whether too many have failed in this epoch, or in a later one that had taken its history over."""
        return any(broken >= epoch for broken in self.broken)

    def is_peaceful(self, begin, end):
        return any(first <= begin and end <= last for first, last in self.peace)
