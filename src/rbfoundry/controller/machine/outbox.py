"""Decides what goes to one peer next, so that nothing waits long behind a file or behind another origin.

Knows nothing of what sections mean. A link that is given more than it can carry queues the rest where nobody
can reorder it. So only a *window* of bytes is in flight, measured by pings, and it shrinks when their delay
shows a queue. What does not fit waits here, and the flows take turns. A flow that has little in flight passes
even when the window is full, so an alarm never waits for a turn.

A pong must repeat its ping's random token, so a peer cannot open the window for bytes that it has not read.
It can hide a queue by pretending that its path is long. But where that queue holds up the other connections,
their pings show it, so a distant peer's window also follows the median of all.
"""

import math
from collections import deque
from collections.abc import Hashable, Iterator
from statistics import median_low

from msgspec import Raw

from rbfoundry.controller.machine.store import Surroundings
from rbfoundry.controller.machine.wire import MAX_FRAME_BYTES, PAGE, PIECE_BYTES, Ping, Section, encode

_SHARED_WINDOW = 16 << 10  # the smallest windows of all peers together: 65 ms at 2 Mbit/s
_LARGEST_WINDOW = 1 << 20
_SHORT_QUEUE, _LONG_QUEUE = 0.02, 0.04  # seconds of delay, below which the window grows and above it shrinks
_LONGEST_PATH = 0.15  # any round trip beyond this counts as queueing, whatever a peer pretends
_MEMORY_SECONDS = 0.05  # a window that is not used for this long, and a round trip, is forgotten
_PROBE_SECONDS = 0.05  # between the pings of an idle link, while a distant peer has a backlog
_QUEUED_PIECES = 256  # of one flow
_JOBS = 2048
_SECTION_SECONDS = 4e-5  # what it costs to send a section, besides making it

Job = Iterator[Section]


class Outbox:
    """One for each connection."""

    def __init__(self, world: Surroundings, peers: int) -> None:
        self.pieces: list[Raw] = []  # what leaves with the next flush
        self.served = 0.0  # seconds of work on jobs, since the caller last reset it
        self.heard_until = -math.inf  # the peer has read all that was said before this time
        self._world = world
        self.window = self._smallest_window = _SHARED_WINDOW // max(peers, 2)
        # Counts of paced bytes: read <= pinged <= sent.
        self._read = self._pinged = self._sent = 0
        self._pings: deque[tuple[bytes, int, float]] = deque()  # token, the count that it follows, when
        self.path_seconds = _LONGEST_PATH  # the shortest round trip
        self._queue_seconds = self._shared_queue_seconds = 0.0  # in the last round trip; in the uplink
        self._measured = world.monotonic(), 0  # when the window's use was last looked at, and the count then
        self._next_at = 0.0  # when the next turn may be taken
        self._in_flight: dict[bytes, tuple[int, int]] = {}  # by flow: bytes, and the count that ends them
        self.queues: dict[bytes, deque[Raw | Hashable]] = {}  # by flow, in turn: pieces and names of jobs
        self._jobs: dict[Hashable, Job] = {}
        self._ping()

    @property
    def queued_bytes(self) -> int:
        return sum(len(item) for queue in self.queues.values() for item in queue if isinstance(item, Raw))

    @property
    def round_trip(self) -> float:
        """The last one, which the peer can lengthen at will."""
        return self.path_seconds + self._queue_seconds

    def say(self, section: Section) -> None:
        """For the small sections that steer the rest: they are never held back."""
        self.pieces.append(Raw(encode(section)))

    def offer(self, flow: bytes, piece: Raw) -> bool:
        """Send or queue an encoded section. Returns False if too many wait: then serve it by a job."""
        queue = self.queues.get(flow)
        if queue is None and (self._sent - self._read < self.window or self._passes(flow, len(piece))):
            self._sent += len(piece)
            self.pieces.append(piece)
        elif queue is None:
            self.queues[flow] = deque((piece,))
        elif len(queue) < _QUEUED_PIECES:
            queue.append(piece)
        else:
            return False
        return True

    def serve(self, flow: bytes, name: Hashable, job: Job) -> None:
        """Draw sections from `job` as the window allows. It replaces any job of that name."""
        if name not in self._jobs:
            self.queues.setdefault(flow, deque()).append(name)
        self._jobs[name] = job

    def is_serving(self, name: Hashable) -> bool:
        return name in self._jobs

    @property
    def has_room_for_jobs(self) -> bool:
        """Whoever asks for a job that there is no room for asks again later."""
        return len(self._jobs) < _JOBS

    def sound(self) -> None:
        """Make `heard_until` rise."""
        if not self._pings:
            self._ping()

    def on_pong(self, token: bytes) -> None:
        if not self._pings or self._pings[0][0] != token:
            return
        _, count, pinged_at = self._pings.popleft()
        read, self._read, self.heard_until = count - self._read, count, pinged_at
        round_trip = self._world.monotonic() - pinged_at
        self.path_seconds = min(self.path_seconds, round_trip)
        self._queue_seconds = round_trip - self.path_seconds
        queue_seconds = max(self._queue_seconds, self._shared_queue_seconds)
        if queue_seconds < _SHORT_QUEUE:
            gain = read // 2 if self.path_seconds > _SHORT_QUEUE else read  # bad news takes longer there
            self.window = min(self.window + gain, _LARGEST_WINDOW)
        elif queue_seconds > _LONG_QUEUE:
            self.window = max(self.window - read // 2, self._smallest_window)

    @staticmethod
    def share_uplink(outboxes: list["Outbox"], now: float) -> None:
        """Call it at each tick, with every connection's outbox."""
        distant = [each for each in outboxes if each.queues and each.path_seconds > _SHORT_QUEUE]
        shared = median_low(each._probe(now) for each in outboxes) if distant else 0.0
        for each in outboxes:
            each._shared_queue_seconds = shared if each in distant else 0.0
            if each._shared_queue_seconds > _LONG_QUEUE:
                each._next_at = max(each._next_at, now + 2 * _SHORT_QUEUE)

    def _probe(self, now: float) -> float:
        """Returns the delay that a queue causes on this link, as far as it is known."""
        if self._pings:
            return max(self._queue_seconds, now - self._pings[0][2] - self.path_seconds)
        if now > self._pinged_at + _PROBE_SECONDS:
            self._ping()
        return self._queue_seconds

    def frames(self, now: float) -> list[bytes]:
        if now > self._measured[0] + _MEMORY_SECONDS + self.path_seconds:
            share = (_MEMORY_SECONDS + self.path_seconds) / (now - self._measured[0])
            used = int(2 * share * (self._sent - self._measured[1]))
            self.window, self._measured = (
                max(min(self.window, used), self._smallest_window),
                (now, self._sent),
            )
        # On a long path a window is spread over the round trip, since all at once it would be a queue itself.
        spread = self.path_seconds > _SHORT_QUEUE and self.window > self._smallest_window
        while self.queues and self._sent - self._read < self.window and not (spread and now < self._next_at):
            before = self._sent
            self._take_a_turn()
            seconds = spread * self.path_seconds * (self._sent - before) / self.window
            self._next_at = max(self._next_at, now - _SHORT_QUEUE) + seconds
        if self._sent - self._pinged >= self.window // (8 if spread else 2):
            self._ping()
        pieces, self.pieces = self.pieces, []
        if len(pieces) <= PAGE and len(whole := encode(pieces)) <= MAX_FRAME_BYTES:
            return [whole] if pieces else []
        return list(_packed(pieces))

    def _passes(self, flow: bytes, size: int) -> bool:
        in_flight, end = self._in_flight.get(flow, (0, 0))
        in_flight = size + (in_flight if end > self._read else 0)
        if in_flight > max(PIECE_BYTES, size):
            return False
        self._in_flight[flow] = in_flight, self._sent + size
        return True

    def _take_a_turn(self) -> None:
        flow = next(iter(self.queues))
        queue = self.queues.pop(flow)
        item = queue.popleft()
        if isinstance(item, Raw):
            self._sent += len(item)
            self.pieces.append(item)
        else:
            began = self._world.thread_time()
            if (section := next(self._jobs[item], None)) is None:
                del self._jobs[item]
            else:
                self.say(section)
                self._sent += len(self.pieces[-1])
                queue.append(item)
            self.served += self._world.thread_time() - began + (_SECTION_SECONDS if section else 0.0)
        if queue:
            self.queues[flow] = queue

    def _ping(self) -> None:
        token = self._world.random_bytes(8)
        self._pinged, self._pinged_at = self._sent, self._world.monotonic()
        self._pings.append((token, self._sent, self._pinged_at))
        self.say(Ping(token))


def _packed(pieces: list[Raw]) -> Iterator[bytes]:
    first, size = 0, 3
    for index, piece in enumerate(pieces):
        if size + len(piece) > MAX_FRAME_BYTES or index - first == PAGE:
            yield encode(pieces[first:index])
            first, size = index, 3
        size += len(piece)
    yield encode(pieces[first:])
