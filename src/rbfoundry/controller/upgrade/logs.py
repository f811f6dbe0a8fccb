"""What the migration needs of an earlier release's data folder, in one form for every format."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.upgrade.history import Broadcast, Lineage


class Record(NamedTuple):
    """One broadcast, as every member would state it. Its origin and version identify it."""

    origin: str
    version: str
    id: str
    payload: bytes
    time: float
    expires: float | None
    urgent: bool

    @classmethod
    def of(cls, event: Delivery | Replayed, urgent: bool) -> "Record":
        return cls(event.origin, event.version, event.id, event.payload, event.time, event.expires, urgent)

    @classmethod
    def of_earlier(cls, old: Broadcast) -> "Record":
        return cls(old.origin, old.version, old.id, old.payload, old.time / 1e9, None, old.urgent)

    def replayed(self) -> Replayed:
        return Replayed(0, self.origin, self.id, self.payload, self.version, self.time, self.expires)


class Logged(NamedTuple):
    """An event that stands for `width` numbers, up to `number`. Numbers that none has were pruned."""

    number: int
    width: int
    event: Delivery | Replayed | Missed
    urgent: bool = False


class Span(NamedTuple):
    """The events after `before`, up to `last`, have positions that lie `offset` above their numbers."""

    before: int
    last: int
    offset: int
    doubted: int = 0  # its program may have had the events up to this number before
    next: int | None = None  # the key of the span in which that program goes on


class Contents(NamedTuple):
    owner: tuple[str, str] | None  # the group and the member; None if the folder does not say
    certificates: list[Certificate]  # up to the last whose epoch it knew to have begun; none before 0.6.0
    lineage: Lineage
    log: Callable[[], Iterator[Logged]]
    last: int  # the number of the last event
    spans: dict[int, Span]  # in the order of their positions
    handled: dict[str, int]  # the last event that each reader has finished with
    unconfirmed: list[Record]  # the member's own
    undelivered: Callable[[], Iterator[Record]] = lambda: iter(())  # that it holds for open epochs

    def tally(self) -> int:
        """How many broadcasts it has delivered or reported as missed, with those that it has pruned since."""
        reports = ((event, width) for _, width, event, _ in self.log() if isinstance(event, Missed))
        return self.last + sum(event.count - width for event, width in reports)

    def delivered(self) -> Iterator[Record]:
        for _, _, event, urgent in self.log():
            if not isinstance(event, Missed):
                yield Record.of(event, urgent)
