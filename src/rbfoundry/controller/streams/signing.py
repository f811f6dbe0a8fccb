"""Rule 3: once a quorum lists its stream, an origin signs batches, up to a quarter share past stable."""

import math
from collections import deque
from collections.abc import Callable, Container
from typing import NamedTuple

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.config import MAX_PAYLOAD, check_payload
from rbfoundry.controller.streams.backlogs import Backlogs
from rbfoundry.controller.streams.batches import (
    LEAST_WEIGHT,
    Line,
    NamingLine,
    line_id,
    make_batch,
    weight_of,
)
from rbfoundry.controller.streams.confirming import Confirming
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import QUORUM
from rbfoundry.controller.streams.history import History, log_place
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.reading.meetings import Meetings
from rbfoundry.controller.streams.starting.opening import Opening
from rbfoundry.controller.streams.starting.past import Past
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.wire import MAX_BODY_BYTES, MAX_COUNT, MAX_LINES, NONCE_BYTES, Place
from rbfoundry.core.errors import InputError

_LINE_BYTES = 40  # at most, for a line's fields beside its payload
_NAME_BYTES = NONCE_BYTES + 2  # at most, for each process that a batch names
OVERTAKEN = (
    "its stream has ended while it waited, and it would now outrank a later broadcast: "
    "send it again if it still holds"
)
PASSED = "it was waiting for peers after a start, and an urgent broadcast without an expiry has passed it"
HELD_UP = "it was waiting for peers after a start, and its writer has no room for more to wait"


class Turn(NamedTuple):
    """A broadcast's place in its origin's order."""

    ticket: int  # also its counter
    time: int  # in microseconds


class _Waiting(NamedTuple):
    line: Line
    confirm: bool

    @property
    def size(self) -> int:
        return len(self.line.payload) + _LINE_BYTES


class _Queue:
    def __init__(self, backlogs: Backlogs) -> None:
        self.waiting: deque[_Waiting] = deque()
        self.waiting_bytes = 0
        self.sign_at = -math.inf
        self.named: tuple[Row | None, set[bytes]] = (
            None,
            set(),
        )  # the processes that a row's batches have named
        self.follows_past = False  # the last batch was signed with the lane's past known
        self.row: Row | None = None  # of the running stream
        self.backlogs = backlogs


class Signing:
    def __init__(
        self,
        context: Context,
        history: History,
        log: Log,
        meetings: Meetings,
        opening: Opening,
        past: Past,
        confirming: Confirming,
    ) -> None:
        self._context, self._history, self._opening, self._confirming = context, history, opening, confirming
        self._room = min(context.limits.window_bytes, context.share // 4)  # for each lane's backlog
        self._log, self._meetings, self._past = log, meetings, past
        self._queues = [_Queue(Backlogs(context, history, self._room)) for _ in range(2)]
        self._tickets = 0  # the highest that has been given out
        self._last_urgent = self._last_alarm = 0
        self._holding_since = math.inf
        self._signed = 0  # the highest that has been signed
        self._overtaken = 0  # the same in an earlier stream
        self.first_held_back: Callable[[], int] = lambda: MAX_COUNT  # the lowest ticket that waits for room

    @property
    def has_waiting(self) -> bool:
        """Whether a broadcast waits only for a stream."""
        context, (ordinary, urgent) = self._context, self._queues
        if urgent.waiting and self._last_alarm >= urgent.waiting[0].line.counter:
            return True
        if not (ordinary.waiting or urgent.waiting):
            return False
        return self._past.takes_any_quorum or not context.lacks_strong_set(context.connected())

    @property
    def is_overtaken(self) -> bool:
        """Whether a broadcast waits that one in the other lane has passed."""
        firsts = (queue.waiting[0].line.counter for queue in self._queues if queue.waiting)
        return min(self.first_held_back(), *firsts, MAX_COUNT) < self._signed

    @property
    def is_holding(self) -> bool:
        """Whether a broadcast waits for its lane's past."""
        return any(
            queue.waiting and not self._past.is_known(bool(lane)) for lane, queue in enumerate(self._queues)
        )

    @property
    def is_held_up(self) -> bool:
        """Whether that has lasted longer than a start takes, although alarms could be sent."""
        return self._context.now >= self._holding_since + self._context.timing.stall

    def withdraw(self, tickets: Container[int]) -> None:
        """Refuses those of the broadcasts that still wait."""
        for queue in self._queues:
            self._refuse_all(queue, lambda line: line.counter in tickets, HELD_UP)

    def check(self, payload: bytes) -> None:
        """A member that has just started may be about to enter an epoch that allows the payload."""
        check_payload(payload)
        coming = self._context.chain.latest.entry(self._context.me.key)
        if not (coming and coming.may_send(payload)):
            self._check_right(payload, self._context.entered.certificate)

    def _check_right(self, payload: bytes, certificate: Certificate) -> None:
        if (entry := certificate.entry(self._context.me.key)) and not entry.may_send(payload):
            allowed = ", ".join(repr(prefix.decode(errors="replace")) for prefix in entry.prefixes or ())
            start = payload[:32].decode(errors="replace")
            raise InputError(
                f"{entry.name} may not send a payload that starts with {start!r}: "
                + (f"expected one of the prefixes {allowed}" if allowed else "it may send nothing")
            )

    def has_room(self, urgent: bool) -> bool:
        queue, limits = self._queues[urgent], self._context.limits
        lines, weight = (
            len(queue.waiting) + queue.backlogs.unstable.lines,
            queue.waiting_bytes + queue.backlogs.weight,
        )
        return lines < limits.window and weight < min(limits.window_bytes, self._context.share)

    def take_turn(self, time_ns: int | None, is_alarm: bool) -> Turn:
        self._tickets += 1
        self._last_alarm = self._tickets if is_alarm else self._last_alarm
        time = (self._context.world.time_ns() if time_ns is None else time_ns) // 1000
        return Turn(self._tickets, min(max(time, 0), MAX_COUNT))

    def broadcast(
        self, payload: bytes, urgent: bool, turn: Turn, expires_ns: int | None, confirm: bool
    ) -> int:
        self.check(payload)
        lifetime = 0 if expires_ns is None else min(max(expires_ns // 1000 - turn.time, 1), MAX_COUNT)
        queue, waiting = self._queues[urgent], _Waiting(Line(payload, *turn, lifetime), confirm)
        queue.waiting.append(waiting)
        self._last_urgent = turn.ticket if urgent else self._last_urgent
        queue.waiting_bytes += waiting.size
        self._context.must_review |= self._opening.stream is None
        return turn.ticket

    def skip_turns(self, count: int) -> int:
        self._tickets += count
        return self._tickets - count + 1

    def advance(self) -> None:
        context, stream = self._context, self._opening.stream
        for urgent in (True, False):
            queue, row = self._queues[urgent], stream.rows[urgent] if stream else None
            if queue.row is not row:
                queue.row = row
                queue.backlogs.begin()
                self._overtaken = self._signed
        for queue in reversed(self._queues):
            if queue.row:
                queue.backlogs.advance(queue.row)
            if queue.waiting and context.me.key not in context.entered.certificate.index:
                self._refuse_all(queue, lambda _: True, f"{context.me.name} has been removed from the group")
            elif queue.waiting and queue.row and self._may_sign(queue.row):
                self._make_way(queue, queue.row)
                while queue.waiting and context.now >= queue.sign_at and self._sign(queue, queue.row):
                    queue.sign_at = context.now + context.timing.pace
                if queue.waiting and context.now < queue.sign_at:
                    context.wake(queue.sign_at)
        is_holding = self.is_holding and context.entered.is_quorum(context.entered.mask(context.connected()))
        self._holding_since = min(self._holding_since, context.now) if is_holding else math.inf

    def _make_way(self, queue: _Queue, row: Row) -> None:
        """A lane keeps its order, so an alarm can pass a command that must wait only if that is refused."""
        if self._last_alarm >= queue.waiting[0].line.counter and not self._past.is_known(row.urgent):
            self._refuse_all(
                queue, lambda line: bool(line.lifetime) and line.counter < self._last_alarm, PASSED
            )

    def _may_sign(self, row: Row) -> bool:
        if not self._opening.is_listed or not (row.urgent or self._past.is_known(urgent=False)):
            return False
        if row.lane.is_pinned and not (row.urgent and self._queues[True].backlogs.is_starting):
            return False
        return row.at.low <= row.at.signed and self._history.fits(row.urgent) and not self.awaited(row)

    def lacked_from(self, row: Row) -> int:
        """For any row. An origin keeps its own batches for the peers that it waits for."""
        is_own = row.lane.name == self._context.me.name
        return self._queues[row.urgent].backlogs.lacked_from(row) if is_own else MAX_COUNT

    def _afters(self, row: Row) -> list[Place]:
        """What the row's next batch must come after, the most needed first. Its header has room for two.

        Those are how far the folder has got in its last stream, and in the highest of any other. But an
        alarm may have been signed without its past, so the highest stream with a command is named too.
        """
        has_past = self._past.is_known(row.urgent)
        if row.at.signed and not row.lane.has_late and has_past == self._queues[row.urgent].follows_past:
            return []
        context, ends = self._context, {}
        for each in (each for order, each in row.lane.rows.items() if order < row.stream.order):
            at, end = each.at, max(each.at.done, each.at.signed)
            if each.stream.epoch < context.folder.forgotten:  # What only a few have of it may be lost.
                shared = context.entered.reach(QUORUM, context.stable_counts(each), 0)
                end = max(min(at.done, shared), at.confirmed)
            if end:
                ends[each] = each.place(end)
        commanded = self._log.highest_command(log_place(row, 0)) if has_past else b""
        sides = (
            [each for each in ends if each.stream.mine],
            [each for each in ends if log_place(each, 0).stream == commanded],
            [each for each in ends if not each.stream.mine],
        )
        return list(dict.fromkeys(max(map(ends.__getitem__, rows)) for rows in sides if rows))

    def awaited(self, row: Row) -> list[str]:
        """The members that lack what the row's next batch comes after, while too few have that.

        A closing could lose a batch of an earlier epoch, and all that followed it would wait for ever.
        """
        context, now = self._context, self._context.entered
        for after in self._afters(row):
            if context.folder.closed <= after.order.epoch < row.stream.epoch:
                counts = context.counts(row.lane.rows[after.order])
                past = [peer for peer, count in counts.items() if count >= after.slot]
                if not now.is_quorum(now.mask(past)):
                    return now.names_but(past)
        return []

    def _sign(self, queue: _Queue, row: Row) -> bool:
        context, unstable, room = self._context, queue.backlogs.unstable, self._room
        # A writer gets its answers in order, so an alarm's waits for those of the lines that it passed.
        is_passed = not row.urgent and queue.waiting[0].line.counter < self._last_urgent
        if not (taken := self._take(queue, row, context.share * 3 // 4 if is_passed else room)):
            return False
        lines = [each.line for each in taken]
        lines[0] = self._name_processes(queue, row, taken)
        weight = queue.backlogs.weight + max(sum(each.size for each in taken), LEAST_WEIGHT)
        is_filling = 2 * (unstable.lines + len(lines)) >= context.limits.window or 2 * weight >= room
        asks = is_filling or any(each.confirm for each in taken)
        afters = self._afters(row)
        named = sorted(afters[:2], reverse=True)
        batch = make_batch(context.keys, row.stream.id, row.urgent, row.at.signed, lines, asks, *named)
        queue.follows_past = self._past.is_known(row.urgent)
        self._history.hold(row, batch)
        row.at.signed, row.lane.has_late = row.at.signed + 1, False
        self._signed = max(self._signed, batch.header.last)
        queue.backlogs.add(len(lines), weight_of(batch.header))
        accepted = ((line.counter, line_id(batch.digest, index)) for index, line in enumerate(lines))
        context.effects.accepted += accepted
        self._confirming.expect(row, batch)
        context.mark_dirty(row)
        return True

    def _name_processes(self, queue: _Queue, row: Row, taken: list[_Waiting]) -> Line:
        """A command's batch names them all again, since a member may have skipped the one that first did."""
        heard, first = self._meetings.heard_of(row.stream), taken[0].line
        is_repeated = row is not queue.named[0] or any(each.line.lifetime for each in taken)
        news = heard if is_repeated else heard - queue.named[1]
        if (
            not news
            or sum(each.size for each in taken) + _NAME_BYTES * len(news) > MAX_BODY_BYTES - _LINE_BYTES
        ):
            return first
        queue.named = row, heard
        return NamingLine(first.payload, first.counter, first.time, first.lifetime, tuple(sorted(news)))

    def _take(self, queue: _Queue, row: Row, room: int) -> list[_Waiting]:
        """The lines of the next batch. There is room for one more batch until the backlog fills `room`."""
        taken: list[_Waiting] = []
        left = min(MAX_PAYLOAD, room - queue.backlogs.weight)
        while queue.waiting and len(taken) < MAX_LINES and (queue.waiting[0].size if taken else 1) <= left:
            if queue.waiting[0].line.lifetime and not self._past.is_known(row.urgent):
                break
            waiting = self._pop(queue)
            try:  # A new certificate may have taken a prefix away.
                self._check_right(waiting.line.payload, self._context.entered.certificate)
                if waiting.line.counter < self._overtaken:
                    raise InputError(OVERTAKEN)
            except InputError as error:
                self._refuse(waiting, str(error))
            else:
                taken.append(waiting)
                left -= waiting.size
        return taken

    def _pop(self, queue: _Queue) -> _Waiting:
        waiting = queue.waiting.popleft()
        queue.waiting_bytes -= waiting.size
        return waiting

    def _refuse_all(self, queue: _Queue, is_refused: Callable[[Line], bool], reason: str) -> None:
        for waiting in [self._pop(queue) for _ in range(len(queue.waiting))]:
            if is_refused(waiting.line):
                self._refuse(waiting, reason)
            else:
                queue.waiting.append(waiting)
                queue.waiting_bytes += waiting.size

    def _refuse(self, waiting: _Waiting, reason: str) -> None:
        self._context.effects.refused.append((waiting.line.counter, reason))
