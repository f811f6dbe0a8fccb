"""What replicas say to each other. Any message may be lost, repeated, delayed or reordered."""

import enum
from typing import Annotated

import msgspec

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.claims import NO_CLAIMS, NO_ELECTORS, Claims, Electors
from rbfoundry.ledger.disk import REPLICAS, START, Entry, History, Identity, Position, Run, Ticket, Tip
from rbfoundry.ledger.seats import Roster, Tenant
from rbfoundry.ledger.space import Room


class Status(enum.IntEnum):
    """How far a replica has come since it started. It falls only by a vote in a cold start."""

    DOUBTFUL = 0
    """Its disk may be old, so it may have forgotten promises and entries."""
    CATCHING_UP = 1
    """It holds every promise again, and takes entries."""
    RECOVERED = 2
    """It holds every entry that it ever acknowledged, too. Only now does it count toward a commit."""


class Header(msgspec.Struct, array_like=True, frozen=True, gc=False):
    sender: Annotated[int, msgspec.Meta(ge=0, lt=REPLICAS)]
    incarnation: int
    """A random number, drawn at each start of the sender."""
    identity: Identity | None
    view: int
    status: Status
    claims: Claims = NO_CLAIMS
    cold_start: int = 0
    electors: Electors = NO_ELECTORS

    @property
    def is_elector(self) -> bool:
        """Whether the vote of this very incarnation won the latest cold start that it knows."""
        return self.electors[self.sender] == self.incarnation


class _Message(msgspec.Struct, array_like=True, frozen=True, tag=f"{{}}-{FORMAT_VERSION}".format, gc=False):
    """Its tag names the format, so the replicas of two releases take nothing from each other."""

    header: Header


class Probe(_Message, frozen=True):
    """Asks for a Report. It changes nothing, so a cut-off replica that keeps asking disturbs nobody."""

    returned: bool
    """It was sent in return for a Probe, and is not to be returned again."""


class Report(_Message, frozen=True):
    to_incarnation: int
    last: Position
    blank: bool
    leaderless: bool
    fit: bool = True
    """The sender has so little saved log to apply that it could lead at once."""
    answered_by: frozenset[int] = frozenset()
    """The replicas that have lately answered the sender's probes."""
    basis: bytes = b""
    history: History = History()
    tenant: Tenant = Tenant()
    roster: Roster = Roster()
    tip: Tip | None = None
    """That of the sender's log, if it ends in run 0."""
    commit: int = 0
    slow: bool = False
    """The sender's machine is slow (`pace.py`), so it had better not lead."""


class Elect(_Message, frozen=True):
    """Asks for a vote for the header's view, or with a higher `round`, whether that vote still stands."""

    last: Position
    cold: bool
    round: int
    runs: tuple[int, ...] = ()
    """In a cold start, the ids of the run in which the candidate's log ends, and of the one to begin."""


class Vote(_Message, frozen=True):
    to_incarnation: int
    round: int
    granted: bool
    blank: bool
    last: Position = START
    tenant: Tenant = Tenant()
    roster: Roster = Roster()


class Append(_Message, frozen=True):
    """Entries from the leader, or with none, its heartbeat."""

    to_incarnation: int | None
    beat: int
    """Rises with each Append, so an Ack that repeats it was sent after it."""
    previous: Position
    entries: list[Entry]
    commit: int
    head: int
    trimmed: bool
    """The entries that the follower asked for are gone from the leader's log, so it needs a snapshot."""
    basis: bytes = b""
    """That of the leader's state."""
    useless: bool = False
    """The leader has long heard nothing from this follower, or nothing of its saving what it lacks."""
    ticket: Ticket | None = None
    """It seats `to_incarnation`, which cannot recover without one."""
    runs: tuple[Run, ...] | None = None
    """The leader's. They are left out once `to_incarnation` has acknowledged an entry."""
    lender: Annotated[int, msgspec.Meta(ge=0, lt=REPLICAS)] | None = None
    """The follower to ask for a snapshot, which spares the leader."""
    roster: Roster | None = None
    """The leader's. It comes with the `runs`."""


class Ack(_Message, frozen=True):
    beat: int
    synced: int
    """The sender's disk holds the leader's log up to here."""
    resend_from: int | None
    room: Room = Room.BULK
    behind: bool = False
    """The sender has much saved log still to apply."""
    commit: int = 0
    """From one that must copy the leader's state. The leader's must get this far first."""
    fit: bool = True
    tenant: Tenant = Tenant()
    slowness: float = 0.0


Relayable = Probe | Report | Elect | Vote


class Relayed(_Message, frozen=True):
    """A message on its way round a broken link. It is passed on once."""

    to: Annotated[int, msgspec.Meta(ge=0, lt=REPLICAS)]
    message: Relayable


Message = Relayable | Append | Ack | Relayed
