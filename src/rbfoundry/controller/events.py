"""What a controller tells its program: the entries of its log, and the health of its group."""

import msgspec

from rbfoundry.controller.history import Entry, Kind


class Delivery(msgspec.Struct, frozen=True, tag="delivery", tag_field="event"):
    """One broadcast. `id` is what `broadcast` returned at the origin.

    `late` says that a later broadcast of the same origin was delivered first. Only an origin that lies,
    or that lost its disk with broadcasts in flight, causes that. Do not let a late setting replace a newer.
    """

    position: int
    origin: str
    id: str
    payload: bytes
    late: bool = False
    version: str = ""


class Replayed(msgspec.Struct, frozen=True, tag="replayed", tag_field="event"):
    """A broadcast that the program may have had before a restart. Its `id` is the same as it was then.

    It was handed over or in flight just before a crash, or the disk may be older than the program's memory.
    """

    position: int
    origin: str
    id: str
    payload: bytes
    version: str = ""


class Missed(msgspec.Struct, frozen=True, tag="missed", tag_field="event"):
    """Up to `count` broadcasts that are older than the history kept. `origin` is None if it is not known."""

    position: int
    origin: str | None
    count: int


Event = Delivery | Replayed | Missed

_DELIVERIES = frozenset((Kind.DELIVERY, Kind.LATE, Kind.UNSURE))


def event_of(entry: Entry) -> Event | None:
    position, kind, origin, tag, payload = entry
    if kind in _DELIVERIES:
        return Delivery(position, origin, tag.hex(), payload, kind == Kind.LATE)
    if kind == Kind.REPLAYED:
        return Replayed(position, origin, tag.hex(), payload)
    return Missed(position, origin, int(payload)) if kind == Kind.MISSED else None


class Health(msgspec.Struct, frozen=True, tag="health", tag_field="event"):
    """The group as this node sees it. Every member whose state is not "up" counts toward f."""

    member: str
    epoch: int
    digest: str
    faults_left: int  # below 0, the group is outside what was proven
    members: dict[str, str]
    unconfirmed: int  # own broadcasts that n - f nodes have not reported yet
    backlog_bytes: int
    messages_sent: int
    messages_received: int
    alarms: list[str]  # the latest
    warnings: list[str] = []  # what is wrong now
