"""Exactly-once, in-order delivery of batches between two shards, over a network that may lose them.

A link knows nothing of states or accounts. If it ever fails at its job, the accounts do not balance.
"""

from collections import deque
from itertools import islice

from rbfoundry.shard.messages import Note, Parcel

WINDOW = 8
"""Batches in flight to one peer. The rest wait at the sender, whose backlog holds back its expansion."""


class Link:
    """Both directions between this shard and one peer. Batches are numbered from 0."""

    def __init__(self) -> None:
        self.accepted = 0
        self.has_lost = False
        """Whether a batch has had to be sent twice, in either direction."""
        self.backlog = 0
        """The bytes that are not acknowledged yet. Notes are few, and hold nothing back."""
        self._ahead: dict[int, Parcel] = {}
        self._announced = 0
        self._unacknowledged: deque[Parcel] = deque()
        self._first = 0
        self._in_flight = 0
        self._sent_at = 0.0
        self._advanced_at = 0.0

    @property
    def drained(self) -> bool:
        return not self._unacknowledged

    @property
    def has_news(self) -> bool:
        """Whether anything is unacknowledged that bears on the search. Backups do not."""
        return any(isinstance(parcel, bytes | Note) for parcel in self._unacknowledged)

    @property
    def keeps_up(self) -> bool:
        """False from the point at which the peer would acknowledge at once, if it were not behind."""
        return len(self._unacknowledged) < WINDOW // 2

    @property
    def acknowledgements_due(self) -> int:
        return self.accepted - self._announced

    def queue(self, parcel: Parcel, now: float) -> None:
        if self.drained:
            self._advanced_at = self._sent_at = now
        self._unacknowledged.append(parcel)
        self.backlog += _weight(parcel)

    def release(self) -> list[tuple[int, Parcel]]:
        """The numbered batches that the window now lets out."""
        batches = islice(self._unacknowledged, self._in_flight, WINDOW)
        released = list(enumerate(batches, self._first + self._in_flight))
        self._in_flight += len(released)
        return released

    def acknowledge(self, accepted: int, now: float) -> None:
        """Forget the batches before number `accepted`."""
        count = min(accepted - self._first, len(self._unacknowledged))
        if count <= 0:
            return
        self._first += count
        self._in_flight = max(0, self._in_flight - count)
        self._advanced_at = self._sent_at = now
        self.backlog -= sum(_weight(self._unacknowledged.popleft()) for _ in range(count))

    def rewind_if_silent(self, now: float, seconds: float) -> None:
        """Let the whole window out again when nothing was acknowledged for `seconds`."""
        if self._in_flight and now - self._sent_at >= seconds:
            self._in_flight, self.has_lost = 0, True
            self._sent_at = now

    def stalled_for(self, now: float) -> float:
        return 0.0 if self.drained else now - self._advanced_at

    def accept(self, number: int, parcel: Parcel) -> list[Parcel]:
        """The batches whose turn has now come. After a repeat, the peer is told again where we stand."""
        if number < self.accepted:
            self._announced, self.has_lost = min(self._announced, self.accepted - 1), True
        elif number < self.accepted + WINDOW:
            self._ahead[number] = parcel
        due = []
        while self.accepted in self._ahead:
            due.append(self._ahead.pop(self.accepted))
            self.accepted += 1
        return due

    def announce(self) -> int:
        """The acknowledgement to put in an outgoing message."""
        self._announced = self.accepted
        return self.accepted


def _weight(parcel: Parcel) -> int:
    return 0 if isinstance(parcel, Note) else len(parcel)
