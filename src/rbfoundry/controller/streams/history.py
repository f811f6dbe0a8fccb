"""The batches that a member has: those on its disk, and a cache of those that it may soon need."""

import math
from collections.abc import Sequence

import msgspec

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import (
    BadLines,
    Batch,
    Line,
    check_body,
    digest_of,
    line_id,
    read_body,
    version,
    weight_of,
)
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.reading import log
from rbfoundry.controller.streams.rows import Record, slot_key
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import MAX_BODY_BYTES, MAX_PULL, STREAM_ID_BYTES, Header, pack

decode_record = msgspec.msgpack.Decoder(Record).decode


def log_place(row: Row, slot: int) -> log.Place:
    epoch, rank, id = row.stream.order
    return log.Place(row.lane.name, row.urgent, epoch.to_bytes(4) + rank.to_bytes(8) + id, slot)


class History:
    """It is also the `Source` from which readers get their broadcasts."""

    def __init__(self, context: Context) -> None:
        self._context, self._store = context, context.store
        self.kept = sum(lane.kept for lanes in context.lanes.values() for lane in lanes)
        self.room = context.limits.history_bytes  # how much it may keep, which is less on a small disk
        self.brims = math.inf, math.inf  # beyond which ordinary or urgent batches would fill the disk

    def fits(self, urgent: bool) -> bool:
        """Whether the disk can take another batch. Even a lane's share waits for that."""
        return self.kept < self.brims[urgent]

    def record(self, row: Row, slot: int) -> Record | None:
        if record := row.records.get(slot):
            return record
        data = self._store.get(slot_key(rows.RECORD, row.key, slot))
        return decode_record(data) if data else None

    def held(self, row: Row, slot: int) -> Record:
        """Of a slot from `low` up to `held`."""
        if (record := self.record(row, slot)) is None:
            raise RuntimeError(f"a batch of {row.lane.name} is not on the disk")
        return record

    def body(self, row: Row, slot: int) -> bytes | None:
        return self._store.get(slot_key(rows.BODY, row.key, slot))

    def read(self, row: Row, slot: int) -> Sequence[Line]:
        """The broadcasts of a held batch."""
        return read_body(self.body(row, slot) or pack([]))

    def has_command(self, row: Row, slot: int) -> bool:
        """Whether one of them has an expiry."""
        return any(line.lifetime for line in self.read(row, slot))

    def hold(self, row: Row, batch: Batch) -> None:
        """Write the batch of the slot `held`, or one that takes the place of a held batch."""
        slot, at = batch.header.slot, row.at
        if slot < at.held:
            self.notice_theft(row, batch.header)
            self._add_weight(row, -weight_of(self.held(row, slot).header))
        self.put_record(row, Record(batch.digest, batch.header))
        self._store.put(slot_key(rows.BODY, row.key, slot), batch.body)
        row.records[slot] = Record(batch.digest, batch.header)
        at.held = max(at.held, slot + 1)
        self._add_weight(row, weight_of(batch.header))

    def notice_theft(self, row: Row, header: Header) -> None:
        """A rival of a batch that this folder has signed proves a thief, so that batch may never finish."""
        context, slot, digest = self._context, header.slot, digest_of(header)
        if row.at.count <= slot < row.at.signed and digest != self.held(row, slot).digest:
            context.check_header(row, digest, header)
            context.folder.forgotten = max(context.folder.forgotten, row.stream.epoch + 1)
            context.must_review = True
            context.alarm_once(f"this member's key of epoch {row.stream.epoch} has been stolen: replace it")

    def put_record(self, row: Row, record: Record) -> None:
        self._store.put(slot_key(rows.RECORD, row.key, record.header.slot), pack(record))

    def lowest(self, row: Row, limit: int) -> list[Record]:
        return [decode_record(data) for _, data in self._store.scan(rows.RECORD + row.key, limit=limit)]

    def delete(self, row: Row, record: Record) -> None:
        for table in rows.RECORD, rows.BODY:
            self._store.put(slot_key(table, row.key, record.header.slot), None)
        if record.header.slot < row.at.signed:
            self._store.put(rows.OWN + record.digest, None)
        self._add_weight(row, -weight_of(record.header))

    def _add_weight(self, row: Row, weight: int) -> None:
        row.at.kept += weight
        row.lane.kept += weight
        self.kept += weight
        self._context.changed(row)

    # What readers ask.

    def lines(self, place: log.Place) -> Sequence[log.Line] | None:
        row = self._context.streams[place.stream[-STREAM_ID_BYTES:]].rows[place.urgent]
        record, body = self.record(row, place.slot), self.body(row, place.slot)
        if record is None or body is None:
            return None
        return [
            log.Line(
                line_id(record.digest, index),
                line.payload,
                version(row.stream.order, line.counter, row.urgent),
                line.time / 1e6,
                (line.time + line.lifetime) / 1e6 if line.lifetime else None,
            )
            for index, line in enumerate(read_body(body))
        ]

    def is_foreign(self, place: log.Place) -> bool:
        context = self._context
        stream = context.streams[place.stream[-STREAM_ID_BYTES:]]
        return stream.epoch < context.folder.since or not context.has_stayed(stream.name, stream.epoch)


class Cache:
    """Bodies for the slots that are not yet vouched for. One that is dropped can be pulled again."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._lanes: dict[Lane, dict[Row, dict[int, dict[bytes, Batch]]]] = {}  # the row filled last is last
        self._weights: dict[Lane, int] = {}

    def at(self, row: Row, slot: int) -> dict[bytes, Batch]:
        """By digest."""
        return self._lanes.get(row.lane, {}).get(row, {}).get(slot, {})

    def add(self, row: Row, batch: Batch, is_offered: bool = False) -> None:
        """The caller has checked the header's signature. Raises `Malformed` for a body that is not its own.

        Bad lines convict the origin that has signed them, and never the peer that passes them on. If an
        honest set offers the batch, a correct member has judged them already.
        """
        context, lane, slot = self._context, row.lane, batch.header.slot
        if batch.digest in self.at(row, slot) or not 0 <= slot - row.at.count < MAX_PULL:
            return
        if (held := row.records.get(slot)) and held.digest == batch.digest:
            return
        try:
            check_body(batch.header, batch.body, row.stream.origin)
        except BadLines as bad:
            if not is_offered:
                context.convict(context.peers[row.stream.origin.key], bad)
                return
        cached = self._lanes.setdefault(lane, {})
        slots = cached[row] = cached.pop(row, {})
        slots.setdefault(slot, {})[batch.digest] = batch
        self._weights[lane] = self._weights.get(lane, 0) + weight_of(batch.header)
        while self._weights[lane] > max(context.limits.payload_bytes, MAX_BODY_BYTES):
            idle, slots = next(iter(cached.items()))  # What is needed last goes first.
            self._remove(idle, next(iter(slots[max(slots)].values())))
        context.mark_dirty(row)

    def drop(self, row: Row, slot: int) -> None:
        for batch in list(self.at(row, slot).values()):
            self._remove(row, batch)

    def _remove(self, row: Row, batch: Batch) -> None:
        cached, slot = self._lanes[row.lane], batch.header.slot
        del cached[row][slot][batch.digest]
        if not cached[row][slot]:
            del cached[row][slot]
        if not cached[row]:
            del cached[row]
        self._weights[row.lane] -= weight_of(batch.header)

    def drop_below(self, row: Row, stop: int) -> None:
        for slot in [slot for slot in self._lanes.get(row.lane, {}).get(row, ()) if slot < stop]:
            self.drop(row, slot)
