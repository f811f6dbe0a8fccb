"""The batches on a member's disk: which are valid, which it holds, and which are its heads.

A batch is first *staged*. Once its window has been found, the batch and its staged ancestors are *kept*, and
the batch is *held*. Only old batches are ever dropped, so a batch that is held stays held until it is old.
"""

from hashlib import sha256
from typing import TypeVar

import msgspec

from rbfoundry.controller.certificate import Entry
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import BATCH, FullLine, is_placed_well, read_body, weight_of
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.marks import Marks
from rbfoundry.controller.machine.wire import NOWHERE, Header, Malformed, Place, Ref, pack

_CACHED = 96  # records of each lane
_records = msgspec.msgpack.Decoder(Record)
_headers = msgspec.msgpack.Decoder(Header)

Value = TypeVar("Value")


class Chains:
    def __init__(self, context: Context, marks: Marks) -> None:
        self._context, self._store, self.marks = context, context.store, marks
        self._last_body = b"", b""  # its key, and the body: a new batch is sent to many peers
        self._forked: set[Lane] = set()

    # Validity. A batch is judged by the certificate of its own epoch.

    def check_header(self, lane: Lane, ref: Ref, header: Header) -> None:
        self._origin(lane, header)
        if not is_placed_well(header) or (
            header.parent and not self._context.chain.get(header.parent.certificate)
        ):
            raise Malformed("a batch that does not follow its parent")
        if not self._context.world.verify(lane.key, BATCH, ref.hash, header.signature):
            raise Malformed("a batch that its origin has not signed")

    def check_body(self, lane: Lane, header: Header, body: bytes) -> Record:
        if sha256(body).digest() != header.body:
            raise Malformed("a body that is not its header's")
        lines, weight = read_body(body), weight_of(body)
        self.check_lines(self._origin(lane, header), lines)
        before = header.lines - len(lines), header.size - weight
        if min(before) < 0 or (header.parent is None and any(before)):
            raise Malformed("a batch with impossible totals")
        return Record(header, weight, len(lines), max(line.time for line in lines))

    def check_lines(self, origin: Entry, lines: list[FullLine]) -> None:
        if origin.prefixes is not None and not all(origin.may_send(line.payload) for line in lines):
            raise Malformed("a broadcast that its origin may not send")

    def _origin(self, lane: Lane, header: Header) -> Entry:
        certificate = self._context.chain.get(header.certificate)
        if certificate is None or (origin := certificate.entry(lane.key)) is None:
            raise Malformed("a batch of an epoch that its origin was not in")
        return origin

    # Looking up.

    def record(self, lane: Lane, ref: Ref) -> Record | None:
        """Of a kept batch."""
        record = lane.records.get(ref)
        if record is None and ref[:3] <= lane.state.reach:
            data = self._store.get(rows.ref_key(rows.RECORD, lane.id, ref))
            return None if data is None else _records.decode(data)
        return record

    def staged(self, lane: Lane, ref: Ref) -> Record | None:
        data = self._store.get(rows.ref_key(rows.STAGED, lane.id, ref)) if lane.state.staged_bytes else None
        return None if data is None else _records.decode(data)

    def lowest(
        self, table: bytes, lane: Lane, limit: int, after: Ref | None = None
    ) -> list[tuple[Ref, Record]]:
        prefix = rows.lane_key(table, lane.id)
        start = rows.ref_key(table, lane.id, after)[len(prefix) :] + b"\0" if after else b""
        found = self._store.scan(prefix, start, limit)
        return [(rows.read_ref(key), _records.decode(data)) for key, data in found]

    def body(self, lane: Lane, ref: Ref) -> bytes | None:
        key = rows.ref_key(rows.BODY, lane.id, ref)
        return self._last_body[1] if key == self._last_body[0] else self._store.get(key)

    def holds(self, lane: Lane, ref: Ref) -> bool:
        record = self.record(lane, ref)
        return record is not None and record.held

    def has_delivered(self, lane: Lane, ref: Ref) -> bool:
        if ref[:3] > lane.state.delivered:
            return False
        record = self.record(lane, ref)
        return bool(record and record.entry) or self.marks.has(lane, ref)

    def has_passed(self, lane: Lane, ref: Ref) -> bool:
        return lane.is_skipped(ref) or self.has_delivered(lane, ref)

    def descends(self, lane: Lane, ref: Ref, ancestor: Ref) -> bool:
        """Whether the disk shows that a batch is `ancestor` or comes after it. Quick for delivered ones."""
        for _ in range(2 * self._context.limits.slots + 64):
            if ref[:3] <= ancestor[:3]:
                break
            record = self.record(lane, ref)
            if record is None or record.header.parent is None:
                break
            ref = record.jump if record.jump and record.jump[:3] > ancestor[:3] else record.header.parent
        return ref == ancestor

    def remove_ancestors(self, lane: Lane, ref: Ref, batches: dict[Ref, Value]) -> list[tuple[Ref, Value]]:
        """Take a delivered batch and its ancestors out of `batches`. Returns them in order."""
        removed = []
        for top in sorted((each for each in batches if each <= ref), reverse=True):
            if self.descends(lane, ref, top):
                removed.append((top, batches.pop(top)))
                ref = top
        return removed[::-1]

    def heads(self, lane: Lane) -> list[tuple[Ref, Header]]:
        state = lane.state
        others = self._store.scan(rows.lane_key(rows.HEAD, lane.id)) if state.other_heads else []
        heads = [(rows.read_ref(key), _headers.decode(data)) for key, data in others]
        if state.highest and state.highest_header:
            heads.append((state.highest, state.highest_header))
        return heads

    def handed_over(self, lane: Lane) -> list[tuple[Ref, Header]]:
        """With the heads goes a joined branch that has made places old. Their windows may need those."""
        heads, side = self.heads(lane), lane.state.side
        if side and self.window_start(lane, side) and not self.is_head(lane, side):
            record = self.record(lane, side)
            heads += [(side, record.header)] if record else []
        return heads

    def window_start(self, lane: Lane, ref: Ref) -> Place | None:
        """Of a delivered batch, unless that place is old or the window omits no ancestor."""
        record = self.record(lane, ref)
        if record is None or not record.entry or record.header.size < self._context.share:
            return None
        edge = record.header.size - self._context.share  # the window has the batches whose totals exceed it
        while record and record.header.parent and not lane.is_old(ref):
            if record.header.size - record.weight <= edge:
                return ref.place
            ref = record.jump if record.jump and record.jump_size > edge else record.header.parent
            record = self.record(lane, ref)
        return None

    # Changing.

    def add(self, lane: Lane, ref: Ref, record: Record, body: bytes) -> None:
        """Store a valid batch. It is held at once if its parent is, and is staged otherwise."""
        if self.record(lane, ref) or self.staged(lane, ref):
            return
        self._last_body = rows.ref_key(rows.BODY, lane.id, ref), body
        self._store.put(*self._last_body)
        if self._continues(lane, record):
            self._keep(lane, ref, record)
            self.hold(lane, ref, record, record.header.parent)
        else:
            self._store.put(rows.ref_key(rows.STAGED, lane.id, ref), pack(record))
            lane.state.staged_bytes += record.weight
            lane.changed()
            lane.stir()

    def attach(self, lane: Lane, ref: Ref) -> bool:
        """Whether the batch is held, now that it is if it was on disk and its parent is held."""
        record = self.record(lane, ref) or self.staged(lane, ref)
        if record and not record.held and self._continues(lane, record):
            record = self.keep(lane, ref) or record
            self.hold(lane, ref, record, record.header.parent)
        return bool(record and record.held)

    def _continues(self, lane: Lane, record: Record) -> bool:
        epoch, header = self._context.epoch, record.header
        if record.signed_here:  # an origin signs on a head
            return True
        if epoch is None or (header.certificate, header.round) != epoch.id:  # only a rule may make it a head
            return False
        if header.parent is None:
            return True
        parent = self.record(lane, header.parent)
        return parent is not None and parent.held and record.follows(parent)

    def keep(self, lane: Lane, ref: Ref, forked: bool = False) -> Record | None:
        """Returns None if the batch is not on disk."""
        record = self.record(lane, ref)
        if record is None and (record := self.staged(lane, ref)):
            self._store.put(rows.ref_key(rows.STAGED, lane.id, ref), None)
            lane.state.staged_bytes -= record.weight
            self._keep(lane, ref, record)
            if forked and not record.fork:
                self.count_fork(lane, record)
            self.save(lane, ref, record)
        return record

    def _keep(self, lane: Lane, ref: Ref, record: Record) -> None:
        state = lane.state
        if ref[:3] > state.reach:
            state.reach = ref.place
        elif self._store.scan(rows.place_key(rows.RECORD, lane.id, ref.place), limit=1) or (
            self.marks.has_any(lane, ref) and not self.marks.has(lane, ref)
        ):
            self.count_fork(lane, record)
        state.kept_bytes += record.weight
        if record.header.joins:
            state.joined = max(state.joined, ref.place)
        if lane.gap and not lane.is_in_gap(ref):
            lane.piled_bytes += record.weight
        if lane.own:
            self._store.put(rows.OWN + ref.hash, pack((lane.id, ref)))
        lane.changed()

    def count_fork(self, lane: Lane, record: Record) -> None:
        record.fork = lane.state.forked = True
        lane.state.fork_bytes += min(record.weight, self._context.share)
        if lane not in self._forked:
            self._forked.add(lane)
            self._context.alarm(
                f"{lane.name} has signed a fork of its chain: it lies, or has lost its folder"
            )

    def hold(self, lane: Lane, ref: Ref, record: Record, anchor: Ref | None) -> None:
        """`anchor` is the nearest ancestor that may be a head."""
        record.held = True
        self.save(lane, ref, record)
        if anchor and not (self.record(lane, anchor) or self.has_passed(lane, anchor)):
            lane.state.hole = max((anchor, ref), lane.state.hole or (anchor, ref))
            lane.changed()
        if ref != lane.ancestor:
            self.add_head(lane, ref, record.header, anchor)
        lane.newly_held.append(ref)
        lane.stir()

    def add_head(self, lane: Lane, ref: Ref, header: Header, anchor: Ref | None) -> None:
        state = lane.state
        if anchor:
            self.drop_head(lane, anchor)
        lower: tuple[Ref | None, Header | None] = ref, header
        if state.highest is None or ref > state.highest:
            lower, state.highest, state.highest_header = (state.highest, state.highest_header), *lower
        if lower[0] and lower[0] not in (anchor, state.highest):
            key = rows.ref_key(rows.HEAD, lane.id, lower[0])
            state.other_heads += self._store.get(key) is None
            self._store.put(key, pack(lower[1]))
        lane.changed()

    def is_head(self, lane: Lane, ref: Ref) -> bool:
        if ref == lane.state.highest:
            return True
        return bool(lane.state.other_heads and self._store.get(rows.ref_key(rows.HEAD, lane.id, ref)))

    def drop_head(self, lane: Lane, ref: Ref) -> None:
        """A descendant is held. The highest head has none."""
        if ref != lane.state.highest and self.is_head(lane, ref):
            self._store.put(rows.ref_key(rows.HEAD, lane.id, ref), None)
            lane.state.other_heads -= 1
            lane.changed()

    def drop_joined(self, lane: Lane, ref: Ref) -> None:
        """A batch that joins it has been delivered. An origin goes on naming it until it is stable."""
        unstable = self._store.scan(rows.lane_key(rows.UNCONFIRMED, lane.id), limit=1)
        if self.has_passed(lane, ref) and not (unstable and rows.read_ref(unstable[0][0]) <= ref):
            self.drop_head(lane, ref)
        state, start = lane.state, self.window_start(lane, ref)
        if start and start > ((state.side and self.window_start(lane, state.side)) or NOWHERE):
            state.side = ref
            lane.changed()

    def save(self, lane: Lane, ref: Ref, record: Record) -> None:
        self._store.put(rows.ref_key(rows.RECORD, lane.id, ref), pack(record))
        lane.records[ref] = record
        if len(lane.records) > _CACHED:
            del lane.records[next(iter(lane.records))]

    def unstage(self, lane: Lane, ref: Ref) -> Record | None:
        if record := self.staged(lane, ref):
            lane.state.staged_bytes -= record.weight
            self._delete(rows.STAGED, lane, ref)
        return record

    def drop(self, lane: Lane, ref: Ref, record: Record) -> None:
        """Delete a kept batch. A head stays a head, as a header alone."""
        lane.state.kept_bytes -= record.weight
        lane.records.pop(ref, None)
        self._delete(rows.RECORD, lane, ref)
        if lane.own:
            self._store.put(rows.OWN + ref.hash, None)

    def _delete(self, table: bytes, lane: Lane, ref: Ref) -> None:
        self._store.put(rows.ref_key(table, lane.id, ref), None)
        self._store.put(rows.ref_key(rows.BODY, lane.id, ref), None)
        self._last_body = b"", b""
        lane.changed()
