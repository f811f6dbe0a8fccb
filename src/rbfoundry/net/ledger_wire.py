"""What clients and replicas say to each other, apart from the replication protocol itself."""

from typing import Annotated

import msgspec

from rbfoundry.ledger.disk import REPLICAS, History, Identity, Position
from rbfoundry.ledger.lanes import Lane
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

    @property
    def lane(self) -> Lane:
        return Lane.BULK if self.bulk else Lane.BATCH if self.yields else Lane.SINGLE


class _InLane(Addressed, frozen=True, kw_only=True):
    """Such fields are sent after all others, so a call from a release that lacks them is understood."""

    lane: Lane = Lane.SINGLE


class Query(_InLane, frozen=True):
    """Answered with an Outcome or a Redirect."""

    payload: bytes
    wait: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]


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
    here: bool = False
    """The follower is to vet the command or answer the query itself, and the leader only names itself.

    For a Locate it gives an empty Outcome if it is fit for that, and names the leader if it is only behind.
    """


class Passed(_Wire, frozen=True):
    """From that follower to the leader, with the role in the client's certificate."""

    call: Submit | Query | Locate | Inspect
    role: Role


class Vetted(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A command that has passed, with the role in its client's certificate. The leader adds the time."""

    client: Client
    number: Count
    oldest_open: Count
    role: Role
    payload: bytes | None
    findings: bytes


class Group(_InLane, frozen=True):
    """From a follower to the leader. Answered with Saved or a Redirect."""

    commands: list[Vetted]
    code: str
    """The digest of the source that vetted them. A leader with another refuses them."""


class Saved(_Wire, frozen=True):
    outcomes: list[Outcome | None]
    """None for a command that must be sent again."""


class VetAll(_Wire, frozen=True):
    """From a follower that has more commands to vet than processes. Answered with an Outcome for each."""

    commands: list[bytes]
    code: str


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


class Doubt(_Wire, frozen=True):
    """A borrower's word that its copy was damaged, `near` a key. The lender answers True, and looks."""

    near: bytes = b""


Answer = Outcome | Redirect
Request = (
    Message
    | Submit
    | Query
    | Locate
    | Inspect
    | PassOn
    | Passed
    | Group
    | VetAll
    | Attest
    | Invite
    | ShareMoves
    | Vouch
    | Borrow
    | Fetch
    | Doubt
)
