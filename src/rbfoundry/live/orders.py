"""What a live run tells its hosts and nodes, what they answer, and what nodes write in their logs."""

import hashlib
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from rbfoundry.controller.bundle import Bundle, Plan
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.streams.batches import Batch
from rbfoundry.controller.streams.wire import Stream
from rbfoundry.core.network import Link
from rbfoundry.core.protocol import Protocol

WINDOW = 6  # of a node's own unconfirmed broadcasts: small, so that a run can overflow it
STEERED = b"value 0", b"value 1"  # the payloads that stand for a counterexample's two values
REFUSED = "refused forgery"  # what a node logs when a signature is false

Disk = Literal["current", "old", "empty"]

encode = msgspec.msgpack.Encoder().encode


class Unproven(Bundle, frozen=True, kw_only=True):
    """A bundle that may be wrong or floodable. It comes parsed, which spares each node that work."""

    protocols: tuple[Protocol, ...]
    chosen: tuple[tuple[int, tuple[int, ...]], ...]  # for each origin: which protocol, and its ranks

    def check(self, certificate: Certificate) -> None:
        pass

    def plans(self, certificate: Certificate) -> tuple[Plan, ...]:
        return tuple(Plan(self.protocols[number], ranks) for number, ranks in self.chosen)

    @classmethod
    def of(cls, source: str, protocol: Protocol) -> "Unproven":
        """Every origin runs `protocol`, with ranks that follow the roster from itself on."""
        n = protocol.n
        chosen = tuple((0, (*range(origin, n), *range(origin))) for origin in range(n))
        return cls(source, n, (), protocols=(protocol,), chosen=chosen)


class Setup(Struct):
    bundle: Unproven
    group: Group
    keys: Keys
    seed: int
    liar: bool
    streams: tuple[Stream, ...]  # every node's first
    values: tuple[Batch, ...]  # the two of the trace that it follows, if it follows one
    keeps_disk: bool  # only a node that will read its disk again has a use for one
    disk: Disk | None = None  # what a restart finds
    links: tuple[Link | None, ...] = ()  # to each node
    speed: float = 1.0  # divides their delays


# Orders for a node.


class Await(Struct, tag=True):
    """Wait a moment for these peers alone to be connected, and for this many frames from each."""

    peers: int
    frames: list[int]


class Tick(Struct, tag=True):
    """Move the node's clock, which otherwise stands still."""

    seconds: float


class Broadcast(Struct, tag=True):
    """One batch, as far as the window has room."""

    payloads: list[bytes]


class Reconfigure(Struct, tag=True):
    group: Group


class Do(Struct, tag=True):
    """An order without arguments. A node dies in the middle of a frame, and a liar straddles two epochs."""

    what: Literal["AddDelays", "EndDrills", "CopyDisk", "Attack", "Straddle", "Die"]


class Disturb(Struct, tag=True):
    """Reorder votes from now on. A crasher is told of all the `crashers`, and loses some of its votes."""

    crashers: list[int]


class Park(Struct, tag=True):
    """Hold some votes back for as long as the others take, or with "none" let them all arrive."""

    which: Literal["origin", "random", "none"]


class Cut(Struct, tag=True):
    """Reset the connections to these peers, and keep them down until the next such order."""

    peers: list[int]


class Drills(Struct, tag=True):
    """Draw the plans, but send nothing yet. There is a set of drills for each node."""

    count: int
    lying: list[bytes]
    crashing: list[bytes]
    cut: list[bytes]  # in which each is cut off from the node that gets this order
    origins: tuple[int, ...]


class Phase(Struct, tag=True):
    number: int


class Listen(Struct, tag=True):
    """A liar gathers batches to replay, and still behaves."""

    keys: list[Keys]  # of every liar


class Pose(Struct, tag=True):
    target: int
    posed: int


class Step(Struct, tag=True):
    """One step of a counterexample. A liar is only ever told to send."""

    do: Literal["begin", "receive", "send", "deliver", "release"]
    value: int = 0
    kind: int = 0
    nodes: int = 0  # the sender, the receivers, or at the release those that stay unheard, as a set


Order = (
    Await | Tick | Broadcast | Do | Disturb | Park | Cut | Reconfigure | Drills | Phase | Listen | Pose | Step
)


class Status(Struct):
    """A node gives it when it will do nothing more until a frame arrives or its clock moves."""

    connected: int  # a set of nodes
    sent: list[int]  # frames, for each node, on the present connection
    received: list[int]
    reconnections: int  # connections begun or ended
    midway: bool  # in a start or a change of epoch, or with broadcasts that wait for room
    votes: int  # received from other nodes
    prices: list[int]  # of those votes, by their origin


# Requests for a host.


class _Request(Struct, tag=True):
    run: Annotated[str, Meta(pattern=r"\A[0-9a-f]{16}\Z")]
    node: Annotated[int, Meta(ge=0, lt=32)]


class Reserve(_Request):
    """Answered with the address on which the node will listen."""

    seconds: float  # after which the host cleans up by itself


class Start(_Request):
    port: int  # which a host that has restarted must listen on again
    setup: bytes  # a Setup, which only the node reads
    seconds: float


class Tell(_Request):
    """Answered with a Status."""

    orders: bytes  # a list of them, which only the node reads


class Signal(_Request):
    action: Literal["pause", "resume", "kill"]


class ReadLog(_Request):
    name: Literal["log", "errors"]


class Finish(_Request):
    at_rest: bool  # the node has answered every order, so its process can serve another run


Request = Reserve | Start | Tell | Signal | ReadLog | Finish


class Reply(Struct):
    data: bytes = b""
    error: str = ""
    failed: bool = False  # the error is the node's own, and none that the run injects


# A node's log, one JSON object a line.


class Started(Struct, tag="started", tag_field="event"):
    disk: Disk


class InstanceLine(Struct, gc=False, tag_field="event"):
    origin: str
    lane: str  # with its epoch and stream
    slot: int
    batch: str  # how its digest begins


class Proposed(InstanceLine, tag="proposed"):
    """This node has begun an instance as its origin."""


class Heard(InstanceLine, tag="heard"):
    """This node has taken its first vote for the batch."""


class Decided(InstanceLine, tag="decided"):
    """The protocol's deliver step, before the runtime puts the batch in its origin's order."""


class Delivered(Struct, gc=False, tag="delivered", tag_field="event"):
    """What the program got."""

    position: int
    origin: str
    id: str
    payload: str
    kind: Literal["delivery", "late", "replayed", "missed"]
    version: str = ""


class Drilled(Struct, tag="drilled", tag_field="event"):
    """By origin, the sets of drills in which it delivered each value."""

    delivered: dict[int, tuple[bytes, bytes]]


class Injected(Struct, tag="injected", tag_field="event"):
    """This node has made a fault of this kind, or met one."""

    fault: str


class Died(Struct, tag="died", tag_field="event"):
    """The last line of a node that dies as it was told to. It shows that the log is whole."""


Line = Started | Proposed | Heard | Decided | Delivered | Drilled | Injected | Died

_decode_lines = msgspec.json.Decoder(Line).decode_lines


def read_log(data: bytes) -> list[Line]:
    """Whatever follows the last newline was cut short by a crash."""
    return _decode_lines(data[: data.rfind(b"\n") + 1])


def fingerprint(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]
