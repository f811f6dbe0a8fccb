"""What a replica keeps on disk, as the protocol sees it.

Owns the types and the contract. `storage/` meets it with files, and the simulator with memory.
"""

import operator
from collections.abc import Sequence
from typing import NamedTuple, Protocol

import msgspec

REPLICAS = 5
QUORUM = 3
ROSTER_MARK = b"\0"
"""The first byte of an entry that holds the seats. No command begins with it."""


class DiskUnusable(Exception):
    """The disk is corrupt, fenced or another ledger's. The replica sets it aside and starts again blank."""


class DiskDiffers(DiskUnusable):
    """It is sound, and holds saved entries that the ledger lacks."""


class Position(NamedTuple):
    """A log entry's view and number. Of two logs, the one whose last position is higher is the later."""

    view: int
    op: int


START = Position(0, 0)


class Identity(NamedTuple):
    """Which ledger a disk belongs to. Its name is the origin, and attesting raises the era."""

    origin: str
    era: int = 0
    draw: int = 0
    """Each attestation draws one, since it may take the era of one that was cut short out of its sight."""


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    view: int
    body: bytes
    """A command, a roster of the seats, or nothing in the entry with which a leader opens its view."""

    @property
    def is_command(self) -> bool:
        return self.body[:1] not in (b"", ROSTER_MARK)


class Ticket(NamedTuple):
    """The id under which a disk was seated, and the version of its seat at that time (`seats.py`)."""

    disk: int
    version: int


FIRST_TICKET = Ticket(0, 0)


class Tip(NamedTuple):
    """Where a log ends, and checksums of what led there (`tips.py`)."""

    position: Position
    entries: tuple[int, ...]
    """Of each of the last few entries that came after the last command, the latest first."""
    past: int
    """Of that command and all that came after it. It is 0 if the log lacks some of those."""
    sessions: int
    """Of the clients' sessions after that command, or 0 if they are unknown."""

    def agrees_with(self, other: "Tip") -> bool:
        pasts = (self.past, other.past), (self.sessions, other.sessions)
        return (
            self.position == other.position
            and all(map(operator.eq, self.entries, other.entries))
            and next((one == two for one, two in pasts if one and two), False)
        )


class Run(NamedTuple):
    """What a ledger does from one cold start to the next (`runs.py`)."""

    id: int
    began: Position
    """Where the winner's log ended. The entries after this one belong to the run."""
    tips: tuple[Tip, ...] = ()
    """At a first start, those of the logs that were part of the winner's."""


class History(NamedTuple):
    """The runs that a disk knows. A ledger is in run 0 once it is formatted, restored or upgraded."""

    runs: tuple[Run, ...] = (Run(0, START),)
    """Oldest first, as the disk's latest leader listed them."""
    votes: tuple[int, ...] = ()
    """The ids of the runs for which the disk has voted since, whether or not they began."""

    def run_at(self, last: Position) -> Run:
        """The run that wrote a log's last entry."""
        return next((run for run in reversed(self.runs) if run.began < last), self.runs[0])


class Meta(msgspec.Struct, frozen=True):
    identity: Identity | None = None
    view: int = 0
    """A promise to take nothing more from the leaders of lower views."""
    blank: bool = True
    """The disk began empty, as a replacement, and has not caught up since."""
    attested_at: Position | None = None
    """Where the log ended when the disk was last attested."""
    oldest_era: int = 0
    """What `oldest_era_at` gave then."""
    history: History = History()
    ticket: Ticket = FIRST_TICKET
    roster: bytes = b""
    """One that a leader told it while its log had none, as an entry's body (`seats.py`)."""

    @property
    def origin(self) -> str | None:
        return self.identity.origin if self.identity else None

    def oldest_era_at(self, last: Position) -> int:
        """A disk whose log ends at `last` proves that the disks of eras before this one are out of date.

        Until an era has logged something, it may be an attestation that was cut short, and proves nothing.
        """
        return self.identity.era if self.identity and last != self.attested_at else self.oldest_era


class Log(Protocol):
    """The entries after `base`. Those up to `base` are committed, and live on in the application's state."""

    @property
    def base(self) -> Position: ...

    @property
    def last(self) -> Position: ...

    @property
    def synced(self) -> int:
        """Entries up to this op would survive a power loss."""

    def view_at(self, op: int) -> int | None:
        """The view of an op from `base` to `last`, and None outside."""

    def read(self, first: int, last: int, max_bytes: int) -> list[Entry]:
        """A run of entries from `first` to at most `last`. It ends with the one that passes `max_bytes`."""

    def append(self, entries: Sequence[Entry]) -> None:
        """Add entries. They become durable later."""

    def truncate(self, op: int) -> None:
        """Durably drop the entries after `op`."""


class Disk(Protocol):
    @property
    def log(self) -> Log: ...

    @property
    def meta(self) -> Meta: ...

    def save(self, meta: Meta) -> None:
        """Replace the meta record, atomically and durably, before returning."""
