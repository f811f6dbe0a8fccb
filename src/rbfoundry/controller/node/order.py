"""Puts the broadcasts of one process's connections in the order in which the process made them.

A request with a `time` follows those with an earlier one that the process has already written. A list, whose
first request says that `more` follow, takes its place as a whole. An alarm does not wait for ordinary
broadcasts that have no room or are not yet written: a gap in the turns is kept for them, below its own.
"""

import asyncio
import heapq
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.node.feed import Feed, Marks
from rbfoundry.controller.node.messages import Send
from rbfoundry.controller.sending import OUTRANKS, Gap

_GAP_TURNS = 1 << 16  # more requests than a connection can hold
_LOOK_SECONDS = 0.05
_STALL_SECONDS = 3.0  # for which a list's silent writer may hold up others


class Request(NamedTuple):
    send: Send
    payload: bytes
    is_urgent: bool
    time: float  # by which it is ordered


class Writer:
    """One connection. `has_unread` says whether it can read on without waiting for its client."""

    def __init__(self, feed: Feed, has_unread: Callable[[], bool]) -> None:
        self.feed, self.has_unread = feed, has_unread
        self.waiting: deque[Request] = deque()  # read, and without a turn
        self.emptied = asyncio.Event()
        self.time = -math.inf  # of its last request. Later ones are taken to be no older
        self.more = 0  # the rest of a list that has begun
        self.was_urgent = False  # its last request
        self.is_given_up = False  # That rest is refused.
        self.silent_since = math.inf
        self.gaps: deque[tuple[float, Gap]] = deque()  # each for the requests before that time

    @property
    def is_urgent(self) -> bool:
        """Its next request, as far as that is known."""
        return self.waiting[0].is_urgent if self.waiting else self.was_urgent

    def has_gap(self, before: float) -> bool:
        return bool(self.gaps) and self.gaps[-1][0] >= before


class Order:
    """Call `advance` whenever a writer has read all that it can for now, or has got room."""

    def __init__(self, controller: Controller, marks: Marks) -> None:
        self._controller, self._has_urgent_prefix = controller, marks.urgent is not None
        self.writers: set[Writer] = set()
        self._waiting: dict[Writer, None] = {}  # that have requests without a turn
        self._holders: dict[Writer, None] = {}  # that are amid a list or have gaps, the earliest first
        self._timer: asyncio.TimerHandle | None = None

    @property
    def holds_an_alarm(self) -> bool:
        return any(writer.is_urgent for writer in self._waiting)

    def add(self, writer: Writer, request: Request) -> None:
        writer.waiting.append(request)
        writer.time, writer.was_urgent, self._waiting[writer] = request.time, request.is_urgent, None

    def leave(self, writer: Writer) -> None:
        """It will read no more."""
        self.writers.discard(writer)
        self._waiting.pop(writer, None)
        self._release(writer)
        self.advance()

    def advance(self) -> None:
        if self._waiting:
            self._give_turns()
        for writer in [*self._holders]:
            self._watch(writer)
        if self._timer is None and (self._waiting or self._holders):
            self._timer = asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._on_timer)

    def _on_timer(self) -> None:
        self._timer = None
        self.advance()

    def _give_turns(self) -> None:
        """Merges the writers' requests, as far as no unread one may be earlier."""
        queue = [(each.waiting[0].time, place, each) for place, each in enumerate(self._waiting)]
        unread = (each.time for each in self.writers if not each.waiting and self._may_be_earlier(each))
        known_until, blocked = min(unread, default=math.inf), list[Writer]()
        heapq.heapify(queue)
        while queue:
            _, place, writer = heapq.heappop(queue)
            if not self._give_turn(writer, known_until, blocked, is_awaited=bool(queue)):
                blocked.append(writer)
            elif writer.waiting:
                heapq.heappush(queue, (writer.waiting[0].time, place, writer))
            else:
                del self._waiting[writer]
                writer.emptied.set()
                if queue and self._may_be_earlier(writer):
                    known_until = min(known_until, writer.time)

    def _may_be_earlier(self, writer: Writer) -> bool:
        """A list gets a gap unread, unless a prefix may make some of it urgent, for which a gap is no use."""
        return (not writer.more or (self._has_urgent_prefix and not writer.gaps)) and writer.has_unread()

    def _give_turn(self, writer: Writer, known_until: float, blocked: list[Writer], is_awaited: bool) -> bool:
        """`blocked` has the writers whose next request is earlier, and cannot go on."""
        request, feed = writer.waiting[0], writer.feed
        send = request.send
        while writer.gaps and not writer.more and not _fits(request, *writer.gaps[0]):
            self._controller.close_gap(writer.gaps.popleft()[1])
        if not feed.has_room(request.is_urgent, is_awaited and send.time is not None and not writer.more):
            return False
        if not (writer.more or writer.gaps or self._make_way(writer, known_until, blocked)):
            return False
        writer.waiting.popleft()
        if writer.is_given_up:
            feed.refuse(OUTRANKS)
        else:
            gap = writer.gaps[0][1] if writer.gaps else None
            options = send.urgent, send.expires_in, send.confirm, send.time
            feed.add(request.payload, *options, undated=send.undated, gap=gap)
        if writer.more:
            writer.more -= 1
            if not writer.more:
                self._release(writer)
        elif send.more:
            self._release(writer)
            writer.more, self._holders[writer] = send.more, None
        writer.silent_since = math.inf
        return True

    def _make_way(self, writer: Writer, known_until: float, blocked: list[Writer]) -> bool:
        """Keeps gaps for what must come before the writer's next request, or returns False if that waits.

        A writer that has hung up waits for no other's room, since new connections wait for it.
        """
        request, may_wait = writer.waiting[0], writer.feed.is_bounded
        lists = [each for each in self._holders if each.more and not each.gaps]
        earlier = []
        if request.send.time is not None:
            if known_until < request.time:
                return False
            earlier = [each for each in blocked if _is_earlier(each, request)]
        urgent = [each for each in lists + earlier if each.is_urgent]
        if may_wait and (urgent or (earlier and not request.is_urgent)):
            return False
        for each in (each for each in lists + earlier if each not in urgent):
            gap = self._controller.sending.keep_gap(each.more or _GAP_TURNS)
            each.gaps.append((math.inf if each.more else request.time, gap))
            self._holders[each] = None
        return True

    def _watch(self, writer: Writer) -> None:
        """A gap holds up every writer's later ordinary broadcasts, so it is not kept for a silent one."""
        if writer.waiting or writer.has_unread():
            writer.silent_since = math.inf
        elif not writer.more:
            self._release(writer)
        else:
            now, sending = time.monotonic(), self._controller.sending
            writer.silent_since = min(writer.silent_since, now)
            holds_up = sending.has_parked if writer.gaps else writer.is_urgent and self._waiting
            if holds_up and now >= writer.silent_since + _STALL_SECONDS:
                more = writer.more
                self._release(writer)
                writer.more, writer.is_given_up = more, True

    def _release(self, writer: Writer) -> None:
        self._holders.pop(writer, None)
        writer.more, writer.is_given_up = 0, False
        while writer.gaps:
            self._controller.close_gap(writer.gaps.popleft()[1])


def _fits(request: Request, before: float, gap: Gap) -> bool:
    is_timed = request.send.time is not None and not request.send.more
    return is_timed and request.time < before and gap.next < gap.end


def _is_earlier(writer: Writer, request: Request) -> bool:
    first = writer.waiting[0]
    is_timed = first.send.time is not None and not writer.more
    return is_timed and first.time < request.time and not writer.has_gap(request.time)
