"""A peer, and all that a member has yet to send over its present connection to it.

Only short answers wait as bytes. Statuses, votes and bodies wait as notes of what is owed, and are written
when the link has room. So a link that takes nothing costs a bounded amount of memory.
"""

from collections import deque
from typing import TYPE_CHECKING

from msgspec import Raw

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.streams.state import Lane, Row, StreamState
from rbfoundry.controller.streams.wire import (
    MAX_MESSAGES,
    Message,
    Recalled,
    Running,
    Standing,
    Summary,
    pack,
)

if TYPE_CHECKING:
    from rbfoundry.controller.streams.votes.instance import Instance

FRAME_BYTES = 64 << 10  # a frame takes no more messages once it is this long
_MOST_QUEUED_BYTES = 1 << 20  # past this the connection is closed, and the next one starts afresh
_LEAST_BYTES = 2 * FRAME_BYTES // MAX_MESSAGES  # of a frame's room, for each message


class Frame:
    __slots__ = ("parts", "room")

    def __init__(self) -> None:
        self.parts: list[Raw] = []
        self.room = FRAME_BYTES

    def add(self, message: Message | bytes) -> None:
        data = message if isinstance(message, bytes) else pack(message)
        self.parts.append(Raw(data))
        self.room -= max(len(data), _LEAST_BYTES)


class Peer:
    """A key of the group, present or former. A member has one for itself too, so that it counts in sets."""

    def __init__(self, key: bytes, name: str, number: int) -> None:
        self.key, self.name, self.bit = key, name, 1 << number
        self.link: Link | None = None
        self.is_seated = False  # in an open or a coming epoch; other keys are told only of the closing
        self.standing: Standing | None = None
        self.is_complete = False  # its first status is, and no later connection has begun
        self.answered = False  # the same, and no later folder of its key is known
        self.liar = False
        self.refused = False
        self.votes_sent = self.votes_received = 0  # since the start, repeats included

    @property
    def saves_nothing(self) -> bool:
        """Whether it runs a release that keeps no intents or receipts for its peers."""
        return self.standing is not None and not self.standing.saves_for_peers


class Link:
    def __init__(self, peer: Peer, known: int, busy: dict["Link", None]) -> None:
        self.peer = peer
        self.known = known  # the number of the latest certificate that the peer is known to have
        self.has_rival = False  # of a certificate, so the peer is ignored while this link lasts
        self.congested = False
        self._busy = busy
        # The parts of the status that are owed, in the order in which they are sent.
        self.standing: Standing | None = None  # the last that was sent
        self.drained: deque[Drained] = deque()
        self.marks: dict[Lane, None] = {}
        self.summaries: deque[Summary] = deque()
        self.listings: dict[StreamState, None] = {}
        self.running: Running | None = None
        self.recalls: deque[Recalled] = deque()
        self.counts: dict[Row, None] = {}
        self.first_votes: set[Instance] | None = None  # those of `votes` that belong to the status
        self.is_complete = False
        self.beats = False  # the heartbeat is owed
        # Everything else that is owed.
        self.votes: tuple[dict[Instance, None], dict[Instance, None]] = {}, {}  # ordinary and urgent
        self.queue: deque[bytes] = deque()
        self.queued_bytes = 0
        self.folded: dict[str, list[StreamState]] = {}  # what each summary stands for, until it is asked for
        self.unmatched: dict[str, None] = {}  # the names in which the peer's summaries differ
        self.unlisted: dict[StreamState, None] = {}  # those that this member lists, and the peer does not

    @property
    def is_overfull(self) -> bool:
        """The next tick ends it, so the peer's further requests are not even read."""
        return self.queued_bytes > _MOST_QUEUED_BYTES

    def say(self, message: Message) -> None:
        data = pack(message)
        self.queue.append(data)
        self.queued_bytes += len(data)
        self.wake()

    def wake(self) -> None:
        """It has something to send."""
        self._busy[self] = None

    def fill(self, frame: Frame) -> None:
        while self.queue and frame.room > 0:
            data = self.queue.popleft()
            self.queued_bytes -= len(data)
            frame.add(data)
