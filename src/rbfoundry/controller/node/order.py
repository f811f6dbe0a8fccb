"""Gives the broadcasts of a socket's clients their turns, and so their versions.

Each request has a *place*. It *follows* those with a lower place that come from its own process, or from a
connection which was closed before its own was opened. The invariant is that a request gets a higher turn than
all that it follows, or one of the two is refused.

An ordinary request waits until all that it follows have their turns. An urgent one waits only for those that
are or may be urgent, and leaves a gap in the turns for the rest. An urgent request that such a gap was left
for is refused, since a lane's turns must rise.

Places are ordered first by *round*. A round ends at the bytes that a process has written so far, so nothing
that is written later can come before a request which is waiting, or get into a gap.
"""

import asyncio
import heapq
import itertools
import math
from collections import deque
from dataclasses import dataclass, field
from typing import Protocol
from weakref import WeakValueDictionary

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.sending import Broadcast, Gap
from rbfoundry.core.errors import InputError

OUTRANKS = "its writer has since made a broadcast that it would now outrank: send it again if it still holds"

_GAP_TURNS = 1 << 29  # twice the longest list
_LOOK_SECONDS = 0.05
_STALL_SECONDS = 3.0  # for which a writer that does nothing may hold up others

Place = tuple[float, ...]  # round, time, serial number, and index in a list
_Lane = deque[tuple[Place, Broadcast]]


class Source(Protocol):
    """A connection, as far as it has not been read."""

    taken: int  # bytes, to the end of the last request
    lacks_room: bool  # for its next request, which is ordinary
    is_held: bool  # until its client reads some replies

    def written(self) -> int:
        """All the bytes that its client has written."""

    def has_unread(self) -> bool:
        """Whether those may hold another whole request."""


@dataclass(eq=False)
class _Process:
    round: int  # of what it writes from now on
    writers: dict["Writer", None] = field(default_factory=dict)


@dataclass(eq=False)
class _Passing:
    """A gap for the requests that are below `place`, while any of so many `writers` may have one."""

    place: Place
    gap: Gap
    writers: int


class Writer:
    """One connection. Its `source` is None once it has been read to the end."""

    def __init__(self, process: _Process, source: Source, serial: int) -> None:
        self.process, self._serial = process, serial
        self.source: Source | None = source
        self.waiting: tuple[_Lane, _Lane] = deque(), deque()  # read, and without a turn
        self.passings: deque[_Passing] = deque()
        self.last: Place = (process.round, -math.inf)  # of its last request
        self.more = 0  # the rest of a list that has begun
        self.was_urgent = self.was_alarm = False  # its last request
        self.left_in = math.inf  # the round in which it was found closed
        self.refused_below = 0  # a round
        self.silent_since = math.inf
        self._rounds = deque([(-1, process.round)])  # each is for the bytes beyond so many

    def begin_round(self, written: int) -> None:
        if self._rounds[-1][0] == written:
            self._rounds.pop()
        self._rounds.append((written, self.process.round))

    def round_at(self, end: int) -> int:
        """Of the bytes that end there. No later call may ask for earlier ones."""
        while len(self._rounds) > 1 and self._rounds[1][0] < end:
            self._rounds.popleft()
        return self._rounds[0][1]

    def last_round(self) -> float:
        """No request that has been written is of a later one."""
        written = self.source.written() if self.source else 0
        return max(self.last[0], next((each for start, each in reversed(self._rounds) if start < written), 0))

    def floor(self) -> Place | None:
        """The lowest place that an unread request can have, if any has been written or announced."""
        if not self.source:
            return None
        if self.more and self.last[0] >= self.refused_below:
            return *self.last[:3], self.last[3] + 1
        number = self.round_at(self.source.taken + 1)
        if not self.source.has_unread() or (number < self.refused_below > self.last_round()):
            return None
        return *max(self.last[:2], (max(number, self.refused_below), -math.inf)), math.inf, self._serial

    def may_bring_urgent(self, place: Place, only_alarms: bool) -> bool:
        """Whether an urgent request at that place should wait until more has been read here."""
        if not (source := self.source) or source.lacks_room or source.is_held:
            return False
        if self.more and self.was_urgent:
            return self.was_alarm or not only_alarms
        return self.round_at(source.taken + 1) <= place[0] and source.has_unread()

    def passing_for(self, place: Place) -> _Passing | None:
        return next((each for each in self.passings if place < each.place), None)


class _Behind:
    """What a sweep has found that cannot have its turn yet. It is all below the sweep's next place."""

    def __init__(self) -> None:
        self.lowest: dict[Writer, Place] = {}
        self.processes: dict[_Process, list[tuple[Writer, _Lane | None]]] = {}  # None stands for the unread
        self.highest: dict[_Process, Place] = {}  # of the requests that have been read
        self._left_in: dict[_Process, float] = {}

    def add(self, place: Place, writer: Writer, lane: _Lane | None) -> None:
        self.lowest.setdefault(writer, place)
        self.processes.setdefault(process := writer.process, []).append((writer, lane))
        if lane:
            self.highest[process] = place
        if writer.left_in < self._left_in.get(process, math.inf):
            self._left_in[process] = writer.left_in

    def followed_by(self, place: Place, process: _Process) -> list[_Process]:
        """What follows a closed connection's request also follows whatever that one does."""
        left = [each for each, number in self._left_in.items() if number < place[0] and each is not process]
        return [*left, process] if process in self.processes else left


class Order:
    """Call `advance` whenever a writer has read all that it can for now."""

    def __init__(self, controller: Controller) -> None:
        self._controller, self._serials, self._round = controller, itertools.count(), 0
        self._processes: WeakValueDictionary[object, _Process] = WeakValueDictionary()
        self._busy: dict[_Process, None] = {}  # with requests that wait, gaps, or closed connections
        self._last_left = -1  # the latest round in which a connection was found closed
        self._timer: asyncio.TimerHandle | None = None
        self.holds_an_alarm = False

    def join(self, process_id: object, source: Source) -> Writer:
        """The connections that were closed before this one was opened must have been told to `leave`."""
        if (process := self._processes.get(process_id)) is None:
            self._round += 1
            process = self._processes[process_id] = _Process(self._round)
        self._end_round(process, self._last_left)
        process.writers[writer := Writer(process, source, next(self._serials))] = None
        return writer

    def leave(self, writer: Writer) -> None:
        """Its client has hung up, and what it has written is still read."""
        if writer in writer.process.writers and writer.left_in == math.inf:
            writer.left_in = self._last_left = self._round
            self._busy[writer.process] = None

    def finish(self, writer: Writer) -> None:
        """It will read no more."""
        writer.source = None
        if writer.passings or any(writer.waiting):
            self._busy[writer.process] = None
        else:
            writer.process.writers.pop(writer, None)
        self.advance()

    def refuse_left(self) -> bool:
        """Refuses the ordinary requests that wait on closed connections. Returns whether there were any."""
        writers = (each for process in self._busy for each in process.writers)
        lanes = [each.waiting[False] for each in writers if each.left_in < math.inf and each.waiting[False]]
        for lane in lanes:
            while lane:
                _refuse(lane.popleft()[1])
        self.advance()
        return bool(lanes)

    def add(self, writer: Writer, one: Broadcast | None, time: float | None, more: int, end: int) -> None:
        """A request to send, which ends after so many bytes. There is no broadcast if it has been refused."""
        if writer.more:
            writer.last, writer.more = (*writer.last[:3], writer.last[3] + 1), writer.more - 1
        else:
            begins = max(writer.last[:2], (writer.round_at(end), -math.inf if time is None else time))
            writer.last, writer.more = (*begins, next(self._serials), 0), more
            if more:
                self._end_round(writer.process, writer.last[0])
        writer.silent_since = math.inf
        if one:
            writer.was_urgent, writer.was_alarm, self._busy[writer.process] = one.urgent, one.is_alarm, None
            writer.waiting[one.urgent].append((writer.last, one))
            if writer.last[0] < writer.refused_below:
                _refuse(writer.waiting[one.urgent].pop()[1])

    def advance(self) -> None:
        """Sweeps over the places, from the lowest."""
        if not self._busy:
            return
        writers, behind = [each for process in self._busy for each in process.writers], _Behind()
        floors = {each: floor for each in writers if (floor := each.floor())}
        queue: list[tuple[Place, Writer, _Lane | None]] = [(floors[each], each, None) for each in floors]
        queue += ((lane[0][0], each, lane) for each in writers for lane in each.waiting if lane)
        heapq.heapify(queue)
        while queue:
            place, writer, lane = heapq.heappop(queue)
            if not (lane and self._give_turn(writer, lane, behind)):
                behind.add(place, writer, lane)
            elif lane:
                heapq.heappush(queue, (lane[0][0], writer, lane))
        for writer in writers:
            self._tidy(writer, floors.get(writer), behind)
        self.holds_an_alarm = any(each.waiting[True] for each in behind.lowest)
        holding = (each for each in behind.lowest if each.passings or each.left_in < math.inf)
        self._busy = dict.fromkeys([*behind.highest, *(each.process for each in holding)])
        if self._busy and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._on_timer)

    def _on_timer(self) -> None:
        self._timer = None
        self.advance()

    def _give_turn(self, writer: Writer, lane: _Lane, behind: _Behind) -> bool:
        """To the lane's first request, or returns False if that must wait."""
        place, one = lane[0]
        passing = writer.passing_for(place) if writer.passings else None
        if passing and (one.urgent or passing.gap.next == passing.gap.end):
            _refuse(lane.popleft()[1])
            return True
        if behind.lowest and (processes := behind.followed_by(place, writer.process)):
            for process in processes:
                self._end_round(process, place[0])
            if not (one.urgent and self._pass(place, one, processes, behind)):
                return False
        self._controller.offer(lane.popleft()[1], passing.gap if passing else None)
        return True

    def _pass(self, place: Place, one: Broadcast, processes: list[_Process], behind: _Behind) -> bool:
        """Leaves a gap for what an urgent request follows, or returns False if some of that may be urgent."""
        passed, only_alarms = {}, one.is_alarm and self._controller.machine.signing.is_holding
        for writer, lane in (each for process in processes for each in behind.processes[process]):
            if lane is writer.waiting[True] or (lane is None and writer.may_bring_urgent(place, only_alarms)):
                return False
            passed[writer] = writer.passings and writer.last_round() < writer.passings[-1].place[0]
        if without_gap := [writer for writer, has_gap_for_all in passed.items() if not has_gap_for_all]:
            passing = _Passing(place, self._controller.sending.keep_gap(_GAP_TURNS), len(without_gap))
            for writer in without_gap:
                writer.passings.append(passing)
        return True

    def _tidy(self, writer: Writer, floor: Place | None, behind: _Behind) -> None:
        """Closes the gaps that the writer cannot need, and gives up on it if it keeps others waiting."""
        lowest, source = behind.lowest.get(writer), writer.source
        while writer.passings and (lowest is None or writer.passings[0].place < lowest):
            passing = writer.passings.popleft()
            passing.writers -= 1
            if not passing.writers:
                self._controller.close_gap(passing.gap)
        if lowest is None and not source:
            del writer.process.writers[writer]
        elif lowest is None and not writer.more:
            writer.last = writer.last[0], -math.inf
        if not (floor and source and (source.is_held or not source.has_unread())):
            writer.silent_since = math.inf
            return
        now, has_parked = self._controller.surroundings.monotonic(), self._controller.sending.has_parked
        writer.silent_since = min(writer.silent_since, now)
        holds_up = floor < behind.highest.get(writer.process, ()) or (writer.passings and has_parked)
        if holds_up and now >= writer.silent_since + _STALL_SECONDS:
            self._end_round(writer.process, writer.process.round)
            writer.refused_below, writer.silent_since = writer.process.round, math.inf

    def _end_round(self, process: _Process, number: float) -> None:
        """Puts all that the process writes from now on in a later round than that one."""
        if process.round <= number:
            process.round = self._round = self._round + 1
            sources = {each: each.source for each in process.writers if each.source}
            before, written = None, [each.written() for each in sources.values()]
            while len(sources) > 1 and written != before:  # until the counts are of one moment
                before, written = written, [each.written() for each in sources.values()]
            for writer, count in zip(sources, written, strict=True):
                writer.begin_round(count)


def _refuse(one: Broadcast) -> None:
    one.on_answer(one, InputError(OUTRANKS))
