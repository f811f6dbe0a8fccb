"""What a live run tells its hosts and nodes, what they answer, and what nodes write in their logs."""

import asyncio
import hashlib
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from rbfoundry.controller.events import Health
from rbfoundry.controller.group import Group, Keys

Disk = Literal["current", "old", "empty"]


class Setup(Struct):
    source: str
    group: Group
    keys: Keys
    seed: int
    liar: bool
    steered: bool
    first_start: bool = True
    disk: Disk = "current"
    sync_log: bool = False  # the log that is audited must survive a power loss


# Orders for a node. Each is answered with a Status.


class Look(Struct, tag=True):
    pass


class Broadcast(Struct, tag=True):
    payloads: list[bytes]


class Disturb(Struct, tag=True):
    """Delay and reorder from now on. A crasher also loses messages, and dies in the middle of a frame."""

    crashers: int
    die_after: int | None = None  # frames


class Park(Struct, tag=True):
    """Hold some messages back for as long as the others take, or with "none" let them all arrive."""

    which: Literal["origin", "random", "none"]


class Cut(Struct, tag=True):
    """Reset the connections to these peers, and keep them down for a while."""

    peers: list[int]
    seconds: float


class Drills(Struct, tag=True):
    """Draw the plans, but send nothing yet. There is a set of drills for each node."""

    count: int
    lying: list[bytes]
    crashing: list[bytes]


class Phase(Struct, tag=True):
    number: int


class EndDrills(Struct, tag=True):
    pass


class Attack(Struct, tag=True):
    liars: list[int]


class Step(Struct, tag=True):
    """One step of a counterexample. A liar is only ever told to send."""

    do: Literal["receive", "send", "deliver", "release"]
    stream: bytes
    value: bytes = b""
    kind: int = 0
    nodes: int = 0  # the sender, the receivers, or at the release the crashers, as a set


Order = Look | Broadcast | Disturb | Park | Cut | Drills | Phase | EndDrills | Attack | Step


class Status(Struct):
    """Sets are over roster indexes."""

    busy: bool
    connected: int
    unacknowledged: int
    frames: int  # sent and received
    health: Health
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
    order: Order


class Signal(_Request):
    action: Literal["pause", "resume", "kill"]


class CopyDisk(_Request):
    pass


class ReadLog(_Request):
    name: Literal["log", "errors"]


class Finish(_Request):
    pass


Request = Reserve | Start | Tell | Signal | CopyDisk | ReadLog | Finish


class Reply(Struct):
    data: bytes = b""
    error: str = ""


# A node's log, one JSON object a line.


class Started(Struct, tag="started", tag_field="event"):
    disk: Disk


class Decided(Struct, tag="decided", tag_field="event"):
    """The protocol's deliver step, before the runtime puts the instance in its origin's order."""

    origin: str
    stream: str
    seq: int
    id: str
    payload: str  # its fingerprint


class Delivered(Struct, tag="delivered", tag_field="event"):
    """What the program got."""

    position: int
    origin: str
    id: str
    payload: str
    kind: Literal["delivery", "late", "replayed", "missed"]


class Drilled(Struct, tag="drilled", tag_field="event"):
    """The sets of drills in which it delivered each value."""

    zero: bytes
    one: bytes


Line = Started | Decided | Delivered | Drilled

_decode_line = msgspec.json.Decoder(Line).decode


def read_log(data: bytes) -> list[Line]:
    """Whatever follows the last newline was cut short by a crash."""
    return [_decode_line(line) for line in data.split(b"\n")[:-1]]


def fingerprint(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]


async def read_framed(reader: asyncio.StreamReader) -> bytes:
    try:
        return await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
    except asyncio.IncompleteReadError:
        raise ConnectionResetError("the process has ended") from None
