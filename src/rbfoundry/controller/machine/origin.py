"""Rule 1, and the origin's part of rule 4: signing this member's broadcasts, and confirming them."""

import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import msgspec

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
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.wire import MAX_COUNT, EpochId, Header, Ref, pack
from rbfoundry.core.errors import InputError

_LINE_BYTES = 40  # at most, for a line's fields beside its payload
_LATEST = (1 << 61) - 1  # microseconds
_MOST = MAX_COUNT - (1 << 32)  # a time, slot or total past this leaves no room for another batch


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
    epoch: EpochId | None = None  # one that has ended, in which it is to be signed
    former: bytes = b""

    @property
    def size(self) -> int:
        return len(self.payload) + len(self.former) + _LINE_BYTES


class _Unsent(NamedTuple):
    payload: bytes
    urgent: bool
    former: bytes = b""
    time_ns: int | None = None  # when it was first accepted


class _Unconfirmed(NamedTuple):
    lines: int
    weight: int


class _Queue:
    def __init__(self) -> None:
        self.waiting: deque[_Waiting] = deque()
        self.waiting_bytes = 0
        self.unconfirmed: dict[Ref, _Unconfirmed] = {}
        self.lines = self.weight = 0  # of those that are in open epochs
        self.since = math.inf  # when one was last confirmed, or the first was signed
        self.unstarted: deque[Ref] = deque()
        self.sign_at = -math.inf
        self.last: Header | None = None  # the last that has been signed since the start
        self.late: Ref | None = None  # the same, in an epoch that had ended


def leave_unsent(
    store: Store, payload: bytes, urgent: bool, former: bytes = b"", time_ns: int | None = None
) -> None:
    """The origin will sign this at its next start, once, and before anything new."""
    count = rows.read_note(store, "unsent", int, 0)
    store.put(rows.UNSENT + count.to_bytes(8), pack(_Unsent(payload, urgent, former, time_ns)))
    rows.write_note(store, "unsent", count + 1)


class Origin:
    def __init__(self, context: Context, chains: Chains, voting: Voting, handovers: Handovers) -> None:
        self._context, self._chains, self._voting, self._handovers = context, chains, voting, handovers
        self._queues = _Queue(), _Queue()
        self._tickets = self._time = 0  # the highest that have been given out
        self._signed_ticket = self._signed_time = 0  # and that have been signed
        for urgent, queue in enumerate(self._queues):
            prefix = rows.lane_key(rows.UNCONFIRMED, 2 * context.number + urgent)
            for key, data in context.store.scan(prefix):
                self._add(queue, rows.read_ref(key), msgspec.msgpack.decode(data, type=_Unconfirmed))
        for key, data in context.store.scan(rows.UNSENT):
            payload, urgent, former, time_ns = msgspec.msgpack.decode(data, type=_Unsent)
            line = _Waiting(0, payload, *self._stamp(time_ns), 0, False, rows.UNSENT + key, former=former)
            self._enqueue(line, urgent)

    @property
    def unconfirmed(self) -> int:
        return sum(batch.lines for queue in self._queues for batch in queue.unconfirmed.values())

    @property
    def waiting_since(self) -> float:
        """For a confirmation."""
        return min(queue.since for queue in self._queues)

    def check(self, payload: bytes, epoch: EpochId | None = None) -> None:
        check_payload(payload)
        context = self._context
        present = context.epoch.certificate if context.epoch else context.chain.latest
        certificate = context.chain.get(epoch[0]) if epoch else present
        if certificate and (entry := certificate.entry(context.keys.public)) and not entry.may_send(payload):
            allowed = ", ".join(repr(prefix.decode(errors="replace")) for prefix in entry.prefixes or ())
            start = payload[:32].decode(errors="replace")
            raise InputError(
                f"{entry.name} may not send a payload that starts with {start!r}: "
                + (f"expected one of the prefixes {allowed}" if allowed else "it may send nothing")
            )

    def has_room(self, urgent: bool) -> bool:
        queue, limits = self._queues[urgent], self._context.limits
        room = min(limits.window_bytes, self._context.share)
        return len(queue.waiting) + queue.lines < limits.window and queue.waiting_bytes + queue.weight < room

    def take_turn(self, time_ns: int | None) -> Turn:
        self._tickets += 1
        return Turn(self._tickets, *self._stamp(time_ns))

    def broadcast(
        self, payload: bytes, urgent: bool, turn: Turn, expires_ns: int | None, confirm: bool
    ) -> int:
        self.check(payload)
        ticket, clock, time = turn
        lifetime = 0 if expires_ns is None else min(max(expires_ns // 1000 - clock, 1), _LATEST)
        self._enqueue(_Waiting(ticket, payload, clock, time, lifetime, confirm), urgent)
        return ticket

    def expire_unsent(self, expiry_of: Callable[[bytes], float | None]) -> None:
        for queue in self._queues:
            queue.waiting = deque(
                line._replace(lifetime=min(math.ceil(seconds * 1e6), _LATEST))
                if line.row and (seconds := expiry_of(line.payload))
                else line
                for line in queue.waiting
            )

    def _stamp(self, time_ns: int | None) -> tuple[int, int]:
        """The clock's reading, and a time that is higher than any before it in either lane."""
        clock = min(max((self._context.world.time_ns() if time_ns is None else time_ns) // 1000, 0), _LATEST)
        self._time = max(clock, self._time + 1)
        return clock, self._time

    def _enqueue(self, line: _Waiting, urgent: bool) -> None:
        queue = self._queues[urgent]
        queue.waiting.append(line)
        queue.waiting_bytes += line.size
        lane = self._context.own_lane(urgent)
        if len(queue.waiting) == 1:
            lane.stir()

    def end_epoch(self, new_certificate: bool) -> None:
        """Versions rise with the certificate, so a line that a later one has overtaken stays in this epoch.

        A clock that has run ahead bears on versions only until then.
        """
        for queue in self._queues:
            queue.unstarted.clear()
            if new_certificate:
                queue.waiting = deque(
                    line._replace(epoch=self._context.running.id)
                    if line.ticket < self._signed_ticket and not line.epoch
                    else line
                    for line in queue.waiting
                )
        if new_certificate:
            self._signed_time = 0
            self._restamp(0)

    @property
    def is_handing_over(self) -> bool:
        """Whether it has lines for an epoch that has ended, which must then not be closed."""
        closed = self._context.running.certificate.closed_before
        return any(
            (queue.waiting and queue.waiting[0].epoch)
            or (queue.late and queue.late in queue.unconfirmed and queue.late.certificate >= closed)
            for queue in self._queues
        )

    def _rise_above(self, floor: int) -> None:
        if floor > self._signed_time:  # an earlier run signed it, whose clock may have been ahead
            self._signed_time = floor
            self._restamp(floor)

    def _restamp(self, floor: int) -> None:
        """Give the waiting lines times above `floor`, in order, unless a later one has been signed."""
        waiting = [(line, queue) for queue in self._queues for line in queue.waiting]
        self._time = floor
        for queue in self._queues:
            queue.waiting.clear()
        for line, queue in sorted(waiting, key=lambda each: each[0].ticket):
            if line.ticket < self._signed_ticket:
                queue.waiting.append(line)
            else:
                self._time = max(line.clock, self._time + 1)
                queue.waiting.append(line._replace(time=self._time))

    def count_closed(self) -> None:
        """Batches of a closed epoch go only with a later one, so they must leave room for it."""
        closed = self._context.running.certificate.closed_before
        for queue in self._queues:
            batches = [batch for ref, batch in queue.unconfirmed.items() if ref.certificate >= closed]
            queue.lines, queue.weight = (
                sum(each.lines for each in batches),
                sum(each.weight for each in batches),
            )

    def resume(self, lane: Lane, floor: int) -> None:
        """Go on with the unconfirmed batches of this epoch, whether this folder or a lost one signed them."""
        context, chains, queue = self._context, self._chains, self._queues[lane.urgent]
        self._rise_above(floor)
        ref = lane.state.highest
        for _ in range(context.limits.window):
            if not ref or ref.epoch != context.running.id or chains.has_passed(lane, ref):
                break
            if (record := chains.record(lane, ref)) is None:
                break
            self._await(lane, ref, record)
            ref = record.header.parent
        queue.unstarted = deque(sorted(ref for ref in queue.unconfirmed if ref.epoch == context.running.id))
        for ref in queue.unstarted:
            self._voting.vouching.expect(lane, ref, owed=True)

    def advance(self, lane: Lane) -> None:
        context, queue = self._context, self._queues[lane.urgent]
        if not lane.caught_up or context.running.id[0] < context.chain.latest.closed_before:
            return
        if queue.last and lane.state.signed != lane.state.highest and lane.state.passed_by is None:
            lane.state.passed_by = queue.last
            lane.changed()
        while queue.waiting and context.now >= queue.sign_at and self._sign(lane, queue):
            queue.sign_at = context.now + context.timing.pace
        if queue.waiting and context.now < queue.sign_at:
            lane.wake(queue.sign_at)
        while queue.unstarted and queue.unstarted[0].slot < self._voting.limit(lane):
            self._voting.propose(lane, queue.unstarted.popleft())

    def _sign(self, lane: Lane, queue: _Queue) -> bool:
        context, chains, state, limits = self._context, self._chains, lane.state, self._context.limits
        epoch, (parent, parent_header) = context.running.id, self._parent(lane, queue)
        if parent and self._would_outrank(queue.waiting[0], lane, parent):
            parent = parent_header = None  # a fork, as if it had been signed before that branch came
        tally, ended = self._voting.vouching.tally(lane), queue.waiting[0].epoch
        if (
            ended
            and ended[0] >= context.running.certificate.closed_before
            and (parent is None or parent.epoch <= ended)
            and not self._may_be_old(lane, ended, parent)
        ):
            epoch = ended
        elif self._may_be_old(lane, epoch, parent):
            tally.blocked_at = min(tally.blocked_at, context.now)
            return False
        tally.blocked_at = math.inf
        for certificate, time in (context.own_lane(urgent).state.newest for urgent in (False, True)):
            if certificate == context.running.id[0]:  # a lost folder's branch can arrive at any time
                self._rise_above(time)
        time = 0  # versions rise along a chain, until the next certificate
        if parent and parent.certificate == epoch[0] and (record := chains.record(lane, parent)):
            time = record.time
            if epoch != ended:
                self._rise_above(time)
        counts = (parent_header.slot, parent_header.lines, parent_header.size) if parent_header else ()
        if not (taken := self._take(lane, queue, is_used_up=max(time, self._time, *counts) > _MOST)):
            return False
        lines = []
        for each in taken:
            time = max(each.time, time + 1)
            fields = each.payload, time, time - each.clock, each.lifetime
            lines.append(FullLine(*fields, each.former) if each.former else Line(*fields))
        self._signed_ticket = max(self._signed_ticket, taken[-1].ticket)
        size = sum(len(each.payload) for each in taken)
        filling = 2 * (queue.lines + len(lines)) >= limits.window or (
            2 * (queue.weight + max(size, LEAST_WEIGHT)) >= min(limits.window_bytes, context.share)
        )
        asks = filling or any(each.confirm for each in taken)
        ref, header, body = make_batch(
            context.keys, context.group, lane.id, epoch, parent_header, lines, asks
        )
        record = Record(header, weight_of(body), len(lines), time, signed_here=True)
        chains.add(lane, ref, record, body)
        state.signed, state.passed_by, queue.last = ref, None, header
        self._await(lane, ref, record)
        if epoch == ended:
            queue.late = ref
            self._handovers.name(lane, ref, header)
        else:
            self._time, self._signed_time = max(self._time, time), max(self._signed_time, time)
            self._voting.vouching.expect(lane, ref, owed=True)
            queue.unstarted.append(ref)
        for index, each in enumerate(taken):
            if each.row:
                context.store.put(each.row, None)
            else:
                context.effects.accepted.append((each.ticket, line_id(ref, index)))
        return True

    def _parent(self, lane: Lane, queue: _Queue) -> tuple[Ref | None, Header | None]:
        """The highest head, unless that is a lost folder's, and passes by what this one last signed."""
        chains, state = self._chains, lane.state
        mine, header = state.signed, queue.last or state.passed_by
        if mine is None or mine == state.highest:
            return state.highest, state.highest_header
        if queue.last is None and not chains.is_head(lane, mine):
            header = None
        elif header is None and (own := chains.record(lane, mine)):
            ref = state.highest  # after a restart, the folder may be an old copy, and the head its descendant
            while ref and ref.place > mine.place and (record := chains.record(lane, ref)):
                ref = record.header.parent
            header = own.header if (ref is None or ref.place <= mine.place) and ref != mine else None
        return (mine, header) if header else (state.highest, state.highest_header)

    def _would_outrank(self, line: _Waiting, lane: Lane, parent: Ref) -> bool:
        """Whether following a lost folder's batch would lift the line above one that has overtaken it."""
        if not 0 < line.ticket < self._signed_ticket:
            return False
        record, epoch = self._chains.record(lane, parent), line.epoch or self._context.running.id
        return record is not None and parent.certificate == epoch[0] and record.time >= line.time

    def _may_be_old(self, lane: Lane, epoch: EpochId, parent: Ref | None) -> bool:
        """Whether a lost folder's batch may have made the next place old. No place of a new round is."""
        state, top = lane.state, lane.shown
        if state.highest and state.highest_header and state.highest_header.size > self._context.share:
            top = max(top, state.highest.place)
        slot = parent.slot + 1 if parent and parent.epoch == epoch else 0
        return top > (*epoch, slot) and top[:2] <= self._context.running.id and not lane.given_up

    def _take(self, lane: Lane, queue: _Queue, is_used_up: bool) -> list[_Waiting]:
        """The lines of the next batch. The unconfirmed ones fit in a share, or are a single batch."""
        context, size, epoch = self._context, 0, queue.waiting[0].epoch
        taken: list[_Waiting] = []
        room = min(MAX_PAYLOAD, context.share - queue.weight)
        if queue.weight and room < LEAST_WEIGHT:
            return []
        while queue.waiting and len(taken) < MAX_LINES:
            line = queue.waiting[0]
            cost = line.size
            alone = not taken and (not queue.weight or queue.weight + cost <= context.share)
            if (size + cost > room and not alone) or line.epoch != epoch:
                break
            queue.waiting.popleft()
            queue.waiting_bytes -= cost
            try:  # a new certificate may have taken a prefix away
                self.check(line.payload)
                if line.epoch:
                    self.check(line.payload, line.epoch)
                if lane.given_up or is_used_up:
                    abuse = "flooded this lane with forks" if lane.given_up else "used up its times or totals"
                    raise InputError(f"the key of {lane.name} has {abuse}: expected a new key")
            except InputError as error:
                self._refuse(lane, line, str(error))
            else:
                taken.append(line)
                size += cost
        return taken

    def _refuse(self, lane: Lane, line: _Waiting, reason: str) -> None:
        lane.stir()
        if line.row:
            self._context.store.put(line.row, None)
            self._context.alarm(f"a broadcast from before the upgrade was not sent again: {reason}")
        else:
            self._context.effects.refused.append((line.ticket, reason))

    def _await(self, lane: Lane, ref: Ref, record: Record) -> None:
        queue, batch = self._queues[lane.urgent], _Unconfirmed(record.count, record.weight)
        if ref not in queue.unconfirmed:
            self._context.store.put(rows.ref_key(rows.UNCONFIRMED, lane.id, ref), pack(batch))
            self._add(queue, ref, batch)

    def _add(self, queue: _Queue, ref: Ref, batch: _Unconfirmed) -> None:
        queue.unconfirmed[ref] = batch
        epoch = self._context.epoch
        if epoch is None or ref.certificate >= epoch.certificate.closed_before:
            queue.lines += batch.lines
            queue.weight += batch.weight
        queue.since = min(queue.since, self._context.now)

    def confirm(self, lane: Lane, stable: Ref) -> None:
        """Rule 4: a stable batch has been delivered or skipped."""
        if not lane.own:
            return
        context, chains, queue = self._context, self._chains, self._queues[lane.urgent]
        done = chains.remove_ancestors(lane, stable, queue.unconfirmed)
        closed = context.running.certificate.closed_before
        lost = (
            [ref for ref in queue.unconfirmed if ref.certificate < closed and lane.is_old(ref)]
            if closed
            else []
        )
        for ref, batch in done + [(ref, queue.unconfirmed.pop(ref)) for ref in lost]:
            context.store.put(rows.ref_key(rows.UNCONFIRMED, lane.id, ref), None)
            if ref.certificate >= closed:
                queue.lines -= batch.lines
                queue.weight -= batch.weight
            context.levels_changed |= ref == queue.late
            queue.since = context.now if queue.unconfirmed else math.inf
            if ref not in lost and chains.has_delivered(lane, ref):
                context.effects.confirmed += [line_id(ref, index) for index in range(batch.lines)]
            else:
                context.store.put(rows.OWN + ref.hash, None)
                context.alarm(
                    f"{batch.lines} broadcasts that an old folder had accepted came too late to be sent"
                )

    def find_unconfirmed(self, id: str) -> tuple[Lane, Ref] | None:
        """The batch that has this own broadcast, or None if it has been confirmed."""
        context, chains = self._context, self._chains
        try:
            data, index = context.store.get(rows.OWN + bytes.fromhex(id[:-3])), int(id[-3:], 16)
        except ValueError:
            data, index = None, 0
        if data is not None:
            number, ref = msgspec.msgpack.decode(data, type=tuple[int, Ref])
            lane = context.lane(number)
            record = chains.record(lane, ref)
            if record and lane.own and line_id(ref, index) == id and index < record.count:
                tally = self._voting.vouching.tallies.get(lane)
                if not record.signed_here and (not record.entry or (tally and ref in tally.unsettled)):
                    self._await(lane, ref, record)
                return (lane, ref) if ref in self._queues[lane.urgent].unconfirmed else None
        raise InputError(f"the id is {id[:80]!r}: expected one of this member's that is still in its history")
