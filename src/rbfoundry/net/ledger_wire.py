"""What clients and replicas say to each other, apart from the replication protocol itself."""

from typing import Annotated

import msgspec

from rbfoundry.ledger.disk import REPLICAS, History, Identity, Position
from rbfoundry.ledger.messages import Message
from rbfoundry.ledger.seats import FIRST_SEATS, Seats
from rbfoundry.ledger.state import Outcome
from rbfoundry.net.credentials import Role

MAX_WAIT_SECONDS = 3600.0
Count = Annotated[int, msgspec.Meta(ge=0)]
Client = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]


class _Wire(msgspec.Struct, array_like=True, frozen=True, tag=True):
    pass


class Addressed(_Wire, frozen=True, kw_only=True):
    """A call that only the replicas of one ledger serve. The others answer that they know no leader."""

    ledger: str | None = None
    """Its origin. None leaves that open."""
    format: int = 8
    """That of the caller's release. Those up to format 8 did not say."""


class Submit(Addressed, frozen=True):
    """Answered with an Outcome or a Redirect."""

    client: Client
    number: Count
    oldest_open: Count
    payload: bytes
    bulk: bool = False
    yields: bool = False


class Query(Addressed, frozen=True):
    """Answered with an Outcome or a Redirect."""

    payload: bytes
    wait: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]


class QueryAt(_Wire, frozen=True):
    """A query for any replica that has reached the leader's read index. Answered with an Outcome."""

    payload: bytes
    read_index: bytes


class Locate(Addressed, frozen=True):
    """Answered with a Redirect, which may name the replica itself."""

    suspect: int | None = None
    """The asker knows of this leader already, and finds it silent. The answer waits a moment for another."""


class Redirect(_Wire, frozen=True):
    leader: int | None


class Inspect(_Wire, frozen=True):
    """Answered with a ReplicaStatus."""

    peer: Annotated[int, msgspec.Meta(ge=0, lt=REPLICAS)] | None = None
    """The replica is to ask this one, and pass its answer back."""


class PassOn(_Wire, frozen=True):
    """From a client that cannot reach the leader, to a follower that can. Answered as `call` is."""

    call: Submit | Query | Locate | Inspect


class Passed(_Wire, frozen=True):
    """From that follower to the leader, with the role in the client's certificate."""

    call: Submit | Query | Locate | Inspect
    role: Role


class Vet(_Wire, frozen=True):
    """From a leader that has more commands to vet than processes. Answered with an Outcome."""

    payload: bytes
    format: int


class Attest(_Wire, frozen=True):
    """From an operator. Answered with a ReplicaStatus."""

    incarnation: int
    identity: Identity


class Invite(_Wire, frozen=True):
    """From an operator, to a further disk that is to join the attested. Answered with a ReplicaStatus."""

    incarnation: int
    identity: Identity


class Whereabouts(msgspec.Struct, frozen=True):
    """The ledger that a process is told, and the latest moves of its seats that the process knows."""

    ledger: str = ""
    seats: Seats = FIRST_SEATS


class ShareMoves(_Wire, frozen=True):
    """Answered with Whereabouts, once they hold news for a caller with that list or it has waited so long."""

    known: Whereabouts
    listed: Annotated[tuple[str, ...], msgspec.Meta(min_length=REPLICAS, max_length=REPLICAS)]
    wait: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)] = 0.0
    coordinator: tuple[int, str] | None = None
    """The caller's number and address, if it is one."""


class Vouch(_Wire, frozen=True):
    """An operator's word that the replica's earlier folder never starts again. Answered with its status."""


class Borrow(_Wire, frozen=True):
    """From a replica or an operator. Answered with a Loan of a snapshot that includes op `through`."""

    through: Count = 0
    format: int = 1
    """The latest format that the borrower reads."""
    or_rows: bool = False
    """No other replica's state would do, so one without room for a snapshot lends its rows."""


class Loan(_Wire, frozen=True):
    name: str
    identity: Identity
    position: Position
    files: dict[Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]*\Z")], Count]
    history: History = History()
    """The lender's, which a backup needs if it is ever put in place of a replica's folder."""
    view: int = 0
    """The lender's."""


ROWS = "rows"
"""The only file of a loan of rows. Its size is a guess, its offsets count pieces, and the last is empty."""


class Fetch(_Wire, frozen=True):
    """Answered with the next bytes of one of a Loan's files."""

    loan: str
    file: str
    offset: Count


Answer = Outcome | Redirect
Request = (
    Message
    | Submit
    | Query
    | QueryAt
    | Locate
    | Inspect
    | PassOn
    | Passed
    | Vet
    | Attest
    | Invite
    | ShareMoves
    | Vouch
    | Borrow
    | Fetch
)
