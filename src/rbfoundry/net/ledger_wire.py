"""What clients and replicas say to each other, apart from the replication protocol itself."""

from typing import Annotated

import msgspec
import zstandard

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import MAX_COMMAND_BYTES
from rbfoundry.ledger.disk import Identity, Position
from rbfoundry.ledger.messages import Message
from rbfoundry.ledger.state import Command, Outcome

MAX_WAIT_SECONDS = 3600.0
SILENT_SECONDS = 4
Count = Annotated[int, msgspec.Meta(ge=0)]
Client = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]


class _Wire(msgspec.Struct, array_like=True, frozen=True, tag=True):
    pass


class Submit(_Wire, frozen=True):
    """Answered with an Outcome or a Redirect."""

    client: Client
    number: Count
    oldest_open: Count
    payload: bytes


class Bulk(_Wire, frozen=True):
    """Like Submit, but compressed, and to any replica. A Redirect means that another should be tried."""

    client: Client
    number: Count
    oldest_open: Count
    packed: bytes

    @staticmethod
    def pack(command: bytes) -> bytes:
        return zstandard.compress(command, 1)

    def unpacked(self) -> bytes:
        """Nothing is made beyond the size that the header states, and that is tested first."""
        try:
            if not 0 <= (size := zstandard.frame_content_size(self.packed)) <= MAX_COMMAND_BYTES:
                stated = "an unstated number of" if size < 0 else size
                raise InputError(f"{stated} bytes: expected at most {MAX_COMMAND_BYTES}")
            return zstandard.ZstdDecompressor().decompress(self.packed, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise InputError(f"malformed request: {error}") from error


class Forward(_Wire, frozen=True):
    """From a replica to the leader: bulk that it has vetted. Answered with an Outcome or a Redirect."""

    command: Command


class Query(_Wire, frozen=True):
    """Answered with an Outcome or a Redirect."""

    payload: bytes
    wait: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]


class Locate(_Wire, frozen=True):
    """Answered with a Redirect, which may name the replica itself."""

    suspect: int | None = None
    """The asker knows of this leader already, and finds it silent. The answer waits a moment for another."""


class Redirect(_Wire, frozen=True):
    leader: int | None
    view: int
    era: int = 0


class Inspect(_Wire, frozen=True):
    """Answered with a ReplicaStatus."""


class Attest(_Wire, frozen=True):
    """From an operator. Answered with a ReplicaStatus."""

    life: int
    identity: Identity


class Borrow(_Wire, frozen=True):
    """From a replica or an operator. Answered with a Loan of a snapshot that includes op `through`."""

    through: Count = 0
    format: int = 1
    """The latest format that the borrower reads."""


class Loan(_Wire, frozen=True):
    name: str
    identity: Identity
    position: Position
    files: dict[Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]*\Z")], Count]


class Fetch(_Wire, frozen=True):
    """Answered with the next bytes of one of a Loan's files."""

    loan: str
    file: str
    offset: Count


Answer = Outcome | Redirect
Request = Message | Submit | Bulk | Forward | Query | Locate | Inspect | Attest | Borrow | Fetch
