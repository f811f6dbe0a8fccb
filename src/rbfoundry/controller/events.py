"""What a controller tells its program: the entries of its log, and the health of its group."""

import msgspec


class Delivery(msgspec.Struct, frozen=True, tag="delivery", tag_field="event"):
    """One broadcast. `id` is what `broadcast` returned at the origin, and names one payload.

    Every member computes the same `version`, and an origin's versions rise in the order of its calls. To keep
    the newest of a setting, compare them as strings. `late` says that a higher version of the same origin and
    lane came first to this member.
    """

    position: int
    origin: str
    id: str
    payload: bytes
    late: bool = False
    version: str = ""


class Replayed(msgspec.Struct, frozen=True, tag="replayed", tag_field="event"):
    """A broadcast that the program may have had before a restart. Its `id` is the same as it was then.

    It was handed over or in flight just before a crash, the disk may be older than the program's memory, or
    it was sent before this member joined. The program may also never have had it.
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


class Health(msgspec.Struct, frozen=True, tag="health", tag_field="event"):
    """The group as this node sees it. Every member whose state is not "up" counts toward f."""

    member: str
    epoch: int
    digest: str
    faults_left: int  # below 0, the group is outside what was proven
    members: dict[str, str]
    unconfirmed: int  # own broadcasts that n - f nodes have not reported yet
    backlog_bytes: int  # of votes that wait for a slow link
    messages_sent: int
    messages_received: int
    alarms: list[str]  # the latest
    warnings: list[str] = []  # what is wrong now
