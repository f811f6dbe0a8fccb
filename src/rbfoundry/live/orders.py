"""What a live run tells its hosts and nodes, what they answer, and what nodes write in their logs."""

import asyncio
import hashlib
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.protocol import Protocol

WINDOW = 6  # of a node's own unconfirmed broadcasts: small, so that a run can overflow it

Disk = Literal["current", "old", "empty"]


class Reconfigure(Struct, tag=True):
    """Move to this epoch, and count a peer as connected only once it has moved too."""

    group: Group
    keys: Keys


class Setup(Struct):
    protocol: Protocol
    group: Group
    keys: Keys
    seed: int
    liar: bool
    steered: bool
    keeps_disk: bool  # only a node that will read its disk again has a use for one
    disk: Disk | None = None  # what a restart finds
    moved: Reconfigure | None = None  # it has this later epoch too before it meets a peer


# Orders for a node.


class Await(Struct, tag=True):
    """Wait a moment for these peers alone to be connected, and for this many frames from each."""

    peers: int
    frames: list[int]


class Tick(Struct, tag=True):
    """Move the node's clock, which otherwise stands still."""

    seconds: float


class Broadcast(Struct, tag=True):
    payloads: list[bytes]


class Do(Struct, tag=True):
    """An order without arguments. A node dies in the middle of a frame, and a liar straddles two epochs."""

    what: Literal["EndDrills", "CopyDisk", "Attack", "Straddle", "Die"]


class Disturb(Struct, tag=True):
    """Reorder votes from now on. Those of `crashers` are lost now and then."""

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


class Phase(Struct, tag=True):
    number: int


class Listen(Struct, tag=True):
    """A liar gathers values to replay, and still behaves."""

    keys: list[Keys]  # of every liar, in each epoch


class Pose(Struct, tag=True):
    target: int
    posed: int


class Step(Struct, tag=True):
    """One step of a counterexample. A liar is only ever told to send."""

    do: Literal["receive", "send", "deliver", "release"]
    stream: bytes
    value: bytes = b""
    kind: int = 0
    nodes: int = 0  # the sender, the receivers, or at the release the crashers, as a set


Order = (
    Await | Tick | Broadcast | Do | Disturb | Park | Cut | Reconfigure | Drills | Phase | Listen | Pose | Step
)


class Status(Struct):
    """A node gives it when it will do nothing more until a frame arrives or its clock moves."""

    connected: int  # a set of nodes
    sent: list[int]  # frames, for each node, on the present connection
    received: list[int]
    reconnections: int  # connections begun or ended
    wants_tick: bool
    midway: bool  # in a recovery or a change of epoch, or with broadcasts that wait for room
    votes: int  # received from other nodes
    stream: bytes = b""  # a steered origin's
    value: bytes = b""


# Requests for a host.


class _Request(Struct, tag=True):
    run: Annotated[str, Meta(pattern=r"\A[0-9a-f]{16}\Z")]
    node: Annotated[int, Meta(ge=0, lt=32)]


class Reserve(_Request):
    """Answered with the address on which the node will listen."""

    seconds: float  # after which the host cleans up by itself


class Start(_Request):
    setup: Setup
    seconds: float


class Tell(_Request):
    """Answered with a Status."""

    orders: list[Order]


class Signal(_Request):
    action: Literal["pause", "resume", "kill"]


class ReadLog(_Request):
    name: Literal["log", "errors"]


class Finish(_Request):
    pass


Request = Reserve | Start | Tell | Signal | ReadLog | Finish


class Reply(Struct):
    data: bytes = b""
    error: str = ""
    failed: bool = False  # the error is the node's own, and none that the run injects


# A node's log, one JSON object a line.


class Started(Struct, tag="started", tag_field="event"):
    disk: Disk


class Decided(Struct, gc=False, tag="decided", tag_field="event"):
    """The protocol's deliver step, before the runtime puts the instance in its origin's order."""

    origin: str
    stream: str
    slot: int
    id: str
    payload: str  # its fingerprint


class Delivered(Struct, gc=False, tag="delivered", tag_field="event"):
    """What the program got."""

    position: int
    origin: str
    id: str
    payload: str
    kind: Literal["delivery", "late", "replayed", "missed"]
    version: str = ""


class Drilled(Struct, tag="drilled", tag_field="event"):
    """The sets of drills in which it delivered each value."""

    zero: bytes
    one: bytes


Line = Started | Decided | Delivered | Drilled

_decode_lines = msgspec.json.Decoder(Line).decode_lines


def read_log(data: bytes) -> list[Line]:
    """Whatever follows the last newline was cut short by a crash."""
    return _decode_lines(data[: data.rfind(b"\n") + 1])


def fingerprint(payload: bytes, *, hashed: bool = False) -> str:
    return (payload if hashed else hashlib.sha256(payload).digest()).hex()[:24]


async def read_framed(reader: asyncio.StreamReader) -> bytes:
    try:
        return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
    except asyncio.IncompleteReadError:
        raise ConnectionResetError("the process has ended") from None
