"""A peer, and all that a member knows of its present connection to it or has yet to send over it.

Only short answers wait as bytes. Votes, statuses, handovers and bodies wait as notes of what is owed, and are
written when the link has room. So a link that takes nothing costs a bounded amount of memory.
"""

import math
from collections import deque

from msgspec import Raw

from rbfoundry.controller.effects import Traffic
from rbfoundry.controller.machine.wire import (
    MAX_MESSAGES,
    Batch,
    EpochId,
    Malformed,
    Message,
    Piece,
    Receipt,
    Ref,
    pack,
)

FRAME_BYTES = 64 << 10  # a frame takes no more messages once it is this long
MOST_QUEUED_BYTES = 1 << 20  # past this the connection is closed, and the next one starts afresh


class Frame:
    __slots__ = ("parts", "room")

    def __init__(self) -> None:
        self.parts: list[Raw] = []
        self.room = FRAME_BYTES

    def add(self, message: bytes, least: int = FRAME_BYTES // MAX_MESSAGES * 2) -> None:
        """The message uses up at least `least` bytes of the room."""
        self.parts.append(Raw(message))
        self.room -= max(len(message), least)


class Peer:
    """Another key of the group, present or former."""

    def __init__(self, key: bytes, number: int, name: str, now: float) -> None:
        self.key, self.number, self.name = key, number, name
        self.link: Link | None = None
        self.index = -1  # in the running epoch's roster
        self.bit = 0  # the same as a mask, or 0 if it is not in that roster
        self.liar = False
        self.refused = False
        self.rate, self.rate_at = math.inf, -math.inf  # at which it last served, in bytes a second, and when
        self.slow_at = -math.inf  # when it last failed to make progress as a source
        self.slow_bytes = 0  # how much it then served in a stall
        self.shunned_until = -math.inf  # it has twice failed to serve history, and is not asked for more
        self.bequest: list[tuple[int, Ref]] = []  # the lanes and heads that it named after its removal
        self.is_taken = False  # it has been removed, and some member has got all that it held
        self.handed_over_in = 0, 0  # the last epoch in which it did so on a link that has ended
        self.bequeathed_at = self.away_since = now
        self.traffic = Traffic()


class Link:
    def __init__(self, peer: Peer, known: int, busy: dict["Link", None]) -> None:
        self.peer = peer
        self.known = known  # the number of the latest certificate that it is known to have
        self.has_rival = False  # of a certificate, so it is ignored like a liar while this link lasts
        self.congested = False
        self.is_former = False  # the peer has been removed, so it may only hand over
        self.greeted_under = 0  # the certificate that its last `Hello` named, even if it has been removed
        self.closing = False  # it is closed once the queue is empty
        self.queue: deque[bytes] = deque()
        self.queued_bytes = 0
        self._busy = busy
        # What its `Hello` said.
        self.epoch: EpochId | None = None
        self.bundle = b""
        self.claimed = 0  # the number that it has last claimed on this connection
        self.claims_due: set[int] = set()  # the keys whose claims it has yet to be passed
        self.wills_due: list[bytes] = []  # the same for wills
        self.answered = False  # this member's claim
        self.receipts: list[Receipt | None] = [None, None]  # its last, for each of this member's lanes
        self.told_receipts: list[Receipt | None] = [None, None]  # and this member's, for its lanes
        self.status_due = False
        self.pinged: int | None = None  # the nonce that it waits to get back
        self._unfinished: dict[bool, Batch] = {}  # by urgency: the last piece, if its body goes on
        self.begin_epoch(common=False)

    def begin_epoch(self, common: bool) -> None:
        self.common = common  # both ends are in the same epoch, so votes, statuses and handovers count
        self.asks = False  # for the next round
        # What its statuses and its handover say.
        self.introduced = self.handed_over = self.started = self.level = False
        self.down = 0
        self.filling: list[int] = []
        self.told_level = False  # what this member's last status said

    def expand(self, piece: Batch | Piece) -> Batch:
        """Every piece that arrives passes through here, in order."""
        if isinstance(piece, Piece):
            if (last := self._unfinished.pop(piece.urgent, None)) is None:
                raise Malformed("a piece of no body")
            piece = Batch(last.header, last.length, last.offset + len(last.data), piece.data)
        if piece.offset + len(piece.data) < piece.length:
            self._unfinished[bool(piece.header.lane & 1)] = piece
        return piece

    def say(self, message: Message) -> None:
        data = pack(message)
        self.queue.append(data)
        self.queued_bytes += len(data)
        self.wake()

    def send_status(self) -> None:
        self.status_due = True
        self.wake()

    def wake(self) -> None:
        """It has something to send."""
        self._busy[self] = None

    def fill(self, frame: Frame) -> None:
        while self.queue and frame.room > 0:
            data = self.queue.popleft()
            self.queued_bytes -= len(data)
            frame.add(data)
