"""Rule 1: putting this member's broadcasts in order, and signing them."""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.config import MAX_PAYLOAD, check_payload
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import (
    LEAST_WEIGHT,
    MAX_LINES,
    FullLine,
    Line,
    line_id,
    make_batch,
    weight_of,
)
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.confirming import Confirming, Window
from rbfoundry.controller.machine.context import LATEST, Context
from rbfoundry.controller.machine.joining import Joining
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.wire import MAX_COUNT, Ref, pack
from rbfoundry.controller.store import Store
from rbfoundry.core.errors import InputError

_LINE_BYTES = 40  # at most, for a line's fields beside its payload
_MOST = MAX_COUNT - (1 << 32)  # a run, time, slot or total past this leaves no room for another batch


class Turn(NamedTuple):
    """A broadcast's place in its origin's order. Times are in microseconds."""

    ticket: int
    clock: int
    time: int


class _Waiting(NamedTuple):
    ticket: int  # 0 if an upgrade has left it
    payload: bytes
    clock: int
    time: int
    lifetime: int
    confirm: bool
    row: bytes = b""
    former: bytes = b""

    @property
    def size(self) -> int:
        return len(self.payload) + len(self.former) + _LINE_BYTES


class _Unsent(NamedTuple):
    payload: bytes
    urgent: bool
    former: bytes = b""
    time_ns: int | None = None  # when it was first accepted


class _Queue:
    def __init__(self, window: Window, joining: Joining) -> None:
        self.window, self.joining = window, joining
        self.waiting: deque[_Waiting] = deque()
        self.waiting_bytes = 0
        self.total = (
            header.lines if (header := window.lane.state.highest_header) else 0
        )  # of the lane's lines
        self.unstarted: deque[Ref] = deque()
        self.sign_at = -math.inf
        self.held_up: Ref | None = None  # the last batch with a line that had waited for a quorum


def leave_unsent(
    store: Store, payload: bytes, urgent: bool, former: bytes = b"", time_ns: int | None = None
) -> None:
    """The origin will sign this at its next start, once, and before anything new."""
    count = rows.read_note(store, "unsent", int, 0)
    store.put(rows.UNSENT + count.to_bytes(8), pack(_Unsent(payload, urgent, former, time_ns)))
    rows.write_note(store, "unsent", count + 1)


class Origin:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        voting: Voting,
        settling: Settling,
        confirming: Confirming,
        joining: Callable[[Lane], Joining],
    ) -> None:
        self._context, self._chains, self._voting = context, chains, voting
        self._settling, self._confirming = settling, confirming
        self._queues = [_Queue(window, joining(window.lane)) for window in confirming.windows]
        self._refuses = False  # then no broadcast need wait for room
        self._tickets = self._time = 0  # the highest that have been given out
        self._signed: dict[int, int] = {}  # the highest ticket under each of this run's numbers
        self._held_up: set[int] = set()  # the unsigned tickets that were taken with no quorum in reach
        for key, data in context.store.scan(rows.UNSENT):
            payload, urgent, former, time_ns = msgspec.msgpack.decode(data, type=_Unsent)
            line = _Waiting(0, payload, *self._stamp(time_ns), 0, False, rows.UNSENT + key, former=former)
            self._enqueue(line, urgent)

    def check(self, payload: bytes) -> None:
        """A member that has just started may be about to enter an epoch that allows the payload."""
        check_payload(payload)
        context = self._context
        present = context.epoch.certificate if context.epoch else context.chain.latest
        coming = context.chain.latest.entry(context.keys.public)
        if not (coming and coming.may_send(payload)):
            self._check_right(payload, present)

    def _check_right(self, payload: bytes, certificate: Certificate) -> None:
        if (entry := certificate.entry(self._context.keys.public)) and not entry.may_send(payload):
            allowed = ", ".join(repr(prefix.decode(errors="replace")) for prefix in entry.prefixes or ())
            start = payload[:32].decode(errors="replace")
            raise InputError(
                f"{entry.name} may not send a payload that starts with {start!r}: "
                + (f"expected one of the prefixes {allowed}" if allowed else "it may send nothing")
            )

    def has_room(self, urgent: bool) -> bool:
        if self._refuses:
            return True
        queue, limits = self._queues[urgent], self._context.limits
        lines, weight = len(queue.waiting) + queue.window.lines, queue.waiting_bytes + queue.window.weight
        return lines < limits.window and weight < min(limits.window_bytes, self._context.share)

    def take_turn(self, time_ns: int | None) -> Turn:
        self._tickets += 1
        if self._context.quorum_since == math.inf:
            self._held_up.add(self._tickets)
        return Turn(self._tickets, *self._stamp(time_ns))

    def drop_turn(self, turn: Turn) -> None:
        self._held_up.discard(turn.ticket)

    def is_past_arriving(self) -> bool:
        return any(queue.joining.is_arriving() for queue in self._queues)

    def has_backlog(self) -> bool:
        """Whether a quorum has yet to get what was given to this member while it was cut off."""
        return bool(self._held_up) or any(queue.window.awaits(queue.held_up) for queue in self._queues)

    def broadcast(
        self, payload: bytes, urgent: bool, turn: Turn, expires_ns: int | None, confirm: bool
    ) -> int:
        try:
            self.check(payload)
        except InputError:
            self.drop_turn(turn)
            raise
        ticket, clock, time = turn
        lifetime = 0 if expires_ns is None else min(max(expires_ns // 1000 - clock, 1), LATEST)
        self._enqueue(_Waiting(ticket, payload, clock, time, lifetime, confirm), urgent)
        return ticket

    def expire_unsent(self, expiry_of: Callable[[bytes], float | None]) -> None:
        for queue in self._queues:
            queue.waiting = deque(
                line._replace(lifetime=min(math.ceil(seconds * 1e6), LATEST))
                if line.row and (seconds := expiry_of(line.payload))
                else line
                for line in queue.waiting
            )

    def _stamp(self, time_ns: int | None) -> tuple[int, int]:
        """The clock's reading, and a time that is higher than any before it in either lane."""
        clock = self._context.clock(time_ns)
        self._time = max(clock, self._time + 1)
        return clock, self._time

    def _enqueue(self, line: _Waiting, urgent: bool) -> None:
        queue = self._queues[urgent]
        queue.waiting.append(line)
        queue.waiting_bytes += line.size
        lane = self._context.own_lane(urgent)
        if len(queue.waiting) == 1:
            lane.stir()

    def end_epoch(self) -> None:
        for queue in self._queues:
            queue.unstarted.clear()

    def resume(self, lane: Lane) -> None:
        """Go on with the unstable batches of this epoch, whether this folder or a lost one signed them."""
        context, chains, queue = self._context, self._chains, self._queues[lane.urgent]
        ref = lane.state.highest
        for _ in range(context.limits.window):
            if not ref or ref.epoch != context.running.id or chains.has_passed(lane, ref):
                break
            if (record := chains.record(lane, ref)) is None:
                break
            self._confirming.expect(lane, ref, record)
            ref = record.header.parent
        queue.unstarted = deque(
            sorted(ref for ref in queue.window.unstable if ref.epoch == context.running.id)
        )
        for ref in queue.unstarted:
            self._voting.vouching.expect(lane, ref, owed=True)

    def advance(self, lane: Lane) -> None:
        queue = self._queues[lane.urgent]
        queue.joining.advance()
        if lane.caught_up:
            self._send(lane, queue)
        queue.joining.watch()

    def _send(self, lane: Lane, queue: _Queue) -> None:
        context = self._context
        while queue.waiting and context.now >= queue.sign_at and self._sign(lane, queue):
            queue.sign_at = context.now + context.timing.pace
        if queue.waiting and context.now < queue.sign_at:
            lane.wake(queue.sign_at)
        while queue.unstarted and queue.unstarted[0].slot < self._voting.limit(lane):
            self._voting.propose(lane, queue.unstarted.popleft())

    def _sign(self, lane: Lane, queue: _Queue) -> bool:
        context, settling, window = self._context, self._settling, queue.window
        if not settling.may_sign or not (base := queue.joining.base()):
            return False
        parent, joins = base
        self._drop_resent(lane, queue, parent.lines if parent else 0)
        counts = (parent.slot, parent.lines, parent.size) if parent else ()
        if not (taken := self._take(lane, queue, max(settling.number, self._time, *counts) > _MOST)):
            return False
        lines = []
        for each in taken:
            fields = each.payload, each.time, each.time - each.clock, each.lifetime
            lines.append(FullLine(*fields, each.former) if each.former else Line(*fields))
        number = self._number(taken[0])
        self._signed[number] = max(self._signed.get(number, 0), taken[-1].ticket)
        size = sum(len(each.payload) for each in taken)
        filling = 2 * (window.lines + len(lines)) >= context.limits.window or (
            2 * (window.weight + max(size, LEAST_WEIGHT)) >= min(context.limits.window_bytes, context.share)
        )
        asks = filling or any(each.confirm for each in taken)
        run = number, bool(number) and settling.informed
        ref, header, body = make_batch(
            context.keys, context.group, lane.id, context.running.id, parent, lines, asks, *run, joins
        )
        if joins:
            self._confirming.before_joining(lane)
        record = Record(header, weight_of(body), len(lines), taken[-1].time, signed_here=True)
        self._chains.add(lane, ref, record, body)
        queue.joining.on_signed(ref, header)
        queue.total = header.lines
        self._voting.vouching.expect(lane, ref, owed=True)
        queue.unstarted.append(ref)
        if self._held_up and (held_up := self._held_up.intersection(each.ticket for each in taken)):
            self._held_up -= held_up
            queue.held_up = ref
        for index, each in enumerate(taken):
            if each.row:
                context.store.put(each.row, None)
            else:
                context.effects.accepted.append((each.ticket, line_id(ref, index)))
        self._confirming.expect(lane, ref, record)
        return True

    def _drop_resent(self, lane: Lane, queue: _Queue, total: int) -> None:
        """What an upgrade has left is signed first, so a later state of this folder has begun with it."""
        while queue.total < total and queue.waiting and queue.waiting[0].row:
            line = queue.waiting.popleft()
            queue.total, queue.waiting_bytes = queue.total + 1, queue.waiting_bytes - line.size
            self._refuse(lane, line, "this folder is a copy from before it was sent")

    def _number(self, line: _Waiting) -> int:
        """A line stays below any that has passed it, and what an earlier release accepted stays below all."""
        if line.row:
            return 0
        passed = (number for number, ticket in self._signed.items() if line.ticket < ticket)
        return next(passed, self._settling.number)

    def _take(self, lane: Lane, queue: _Queue, is_used_up: bool) -> list[_Waiting]:
        """The lines of the next batch. The unstable ones fit in a share, or are a single batch."""
        context, size, weight = self._context, 0, queue.window.weight
        taken: list[_Waiting] = []
        number = 0
        room = min(MAX_PAYLOAD, context.share - weight)
        if weight and room < LEAST_WEIGHT:
            return []
        while queue.waiting and len(taken) < MAX_LINES:
            line = queue.waiting[0]
            cost = line.size
            alone = not taken and (not weight or weight + cost <= context.share)
            if (size + cost > room and not alone) or (taken and self._number(line) != number):
                break
            number = self._number(queue.waiting.popleft())
            queue.waiting_bytes -= cost
            try:  # a new certificate may have taken a prefix away
                self._check_right(line.payload, context.running.certificate)
                if lane.given_up or is_used_up:
                    abuse = "flooded this lane with forks" if lane.given_up else "used up its times or totals"
                    raise InputError(f"the key of {lane.name} has {abuse}: expected a new key")
                if 0 < number <= self._settling.outranked:
                    raise InputError(
                        f"{lane.name} had lost its folder, and this would now outrank a later broadcast: "
                        "send it again if it still holds"
                    )
            except InputError as error:
                self._refuse(lane, line, str(error))
            else:
                taken.append(line)
                size += cost
        return taken

    def refuse_all(self, reason: str) -> None:
        """What an upgrade has left stays on the disk, for a new key to send."""
        for queue in self._queues:
            self._context.effects.refused += [(line.ticket, reason) for line in queue.waiting if not line.row]
            queue.waiting, queue.waiting_bytes = deque(), 0
        self._refuses = True
        self._held_up.clear()
        self._confirming.give_up_all()

    def _refuse(self, lane: Lane, line: _Waiting, reason: str) -> None:
        lane.stir()
        self._held_up.discard(line.ticket)
        if line.row:
            self._context.store.put(line.row, None)
            self._context.alarm(f"a broadcast from before the upgrade was not sent again: {reason}")
        else:
            self._context.effects.refused.append((line.ticket, reason))
