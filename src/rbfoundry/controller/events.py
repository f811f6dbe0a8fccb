"""What a controller tells its program: the entries of its log, and the health of its group.

`time` and `expires` are by the origin's clock, in seconds since 1970.
"""

import msgspec

from rbfoundry.core.errors import InputError


class NotConfirmed(InputError):
    """An accepted broadcast will never be confirmed. Members may still deliver it."""

    @classmethod
    def because(cls, reason: str) -> "NotConfirmed":
        return cls(f"an accepted broadcast will not be confirmed, though it may be delivered: {reason}")


class Superseded(InputError):
    """A newer reader has taken this reader's name."""

    @classmethod
    def of(cls, name: str) -> "Superseded":
        return cls(f"another reader has taken the name {name!r}: give each concurrent reader its own")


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
    time: float = 0.0
    expires: float | None = None


class Replayed(msgspec.Struct, frozen=True, tag="replayed", tag_field="event"):
    """A broadcast that the program may have had before, under the same `id`. It may also be new.

    A broadcast from before this member joined, or from a member that has been removed, also comes this way.
    """

    position: int
    origin: str
    id: str
    payload: bytes
    version: str = ""
    time: float = 0.0
    expires: float | None = None


class Expired(msgspec.Struct, frozen=True, tag="expired", tag_field="event"):
    """A broadcast whose expiry had passed, by this member's clock, when the program read it."""

    position: int
    origin: str
    id: str
    payload: bytes
    version: str = ""
    time: float = 0.0
    expires: float | None = None


class Missed(msgspec.Struct, frozen=True, tag="missed", tag_field="event", omit_defaults=True):
    """At least `count` broadcasts that are older than the history. `origin` is None if it is not known."""

    position: int
    origin: str | None
    count: int
    first: str = ""  # the versions between which they lie, if those are known
    last: str = ""


Event = Delivery | Replayed | Expired | Missed


def as_of(event: Event, now: float) -> Event:
    """The event, or `Expired` in its place if its expiry is not after `now`."""
    if isinstance(event, Delivery | Replayed) and event.expires is not None and event.expires <= now:
        return Expired(
            event.position, event.origin, event.id, event.payload, event.version, event.time, event.expires
        )
    return event


class Health(msgspec.Struct, frozen=True, tag="health", tag_field="event"):
    """The group as this node sees it. Every member whose state is not "up" counts as a fault."""

    member: str
    epoch: int  # the number of the certificate that it runs, or of the one that it waits to run
    digest: str
    faults_left: int  # below 0, the group is outside what was proven
    members: dict[str, str]
    unconfirmed: int  # own broadcasts that wait to be confirmed
    backlog_bytes: int  # of messages that wait for a slow link
    messages_sent: int  # votes
    messages_received: int
    alarms: list[str]  # the latest
    warnings: list[str] = []  # what is wrong now
