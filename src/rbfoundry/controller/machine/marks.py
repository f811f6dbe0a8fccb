"""Rules 5 and 10: an 8-byte hash of each delivered batch, which outlives the batch until its epoch is closed.

The hashes tell an ancestor that was delivered long ago from a fork. They are keyed with a secret of the
folder's, so that nobody can search for a collision.
"""

from collections.abc import Iterator
from hashlib import blake2b

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.wire import Ref
from rbfoundry.controller.store import Store

MARK_BYTES = 8
_RUN = 32  # slots in one row
_NONE = bytes(MARK_BYTES)


class Marks:
    def __init__(self, store: Store, secret: bytes) -> None:
        self._store, self._secret = store, secret
        self._latest: dict[Lane, tuple[bytes, bytes]] = {}  # the row that was last added to

    def add(self, lane: Lane, ref: Ref) -> None:
        """Before the lane's state says that the batch has been delivered."""
        key, run, at = self._run(lane, ref)
        lane.state.marks += 1
        if len(run) > at and run[at : at + MARK_BYTES] != _NONE:
            self.pin(lane, ref)
        else:
            self._latest[lane] = key, run[:at].ljust(at, b"\0") + self._mark(ref) + run[at + MARK_BYTES :]
            self._store.put(*self._latest[lane])

    def pin(self, lane: Lane, ref: Ref) -> None:
        """Keep the hash of this delivered batch when its epoch is forgotten."""
        self._store.put(rows.place_key(rows.MARK, lane.id, ref.place) + self._mark(ref), b"")

    def has(self, lane: Lane, ref: Ref) -> bool:
        _, run, at = self._run(lane, ref)
        mark = self._mark(ref)
        if run[at : at + MARK_BYTES] == mark:
            return True
        return self._store.get(rows.place_key(rows.MARK, lane.id, ref.place) + mark) is not None

    def has_any(self, lane: Lane, ref: Ref) -> bool:
        """Whether some batch at that place has been delivered."""
        _, run, at = self._run(lane, ref)
        return run[at : at + MARK_BYTES] not in (b"", _NONE)

    def may_have_forgotten(self, lane: Lane, ref: Ref) -> bool:
        """Until a place is old, each batch that was delivered there is still on disk."""
        if ref.certificate >= lane.state.forgot_before or not lane.is_old(ref):
            return False
        slots = self._store.get(rows.place_key(rows.FORGOTTEN, lane.id, (*ref.epoch, 0)))
        return slots is not None and ref.slot < int.from_bytes(slots)

    def is_first_report(self, lane: Lane, ref: Ref) -> bool:
        """For a batch at a forgotten place. An old copy's head is named again in every later epoch."""
        key = rows.ref_key(rows.REPORTED, lane.id, ref)
        if is_first := self._store.get(key) is None:
            self._store.put(key, b"")
        return is_first

    def forget(self, lane: Lane, before: int) -> Iterator[None]:
        """Drop the hashes under certificates with lower numbers, except each epoch's last."""
        store, prefix = self._store, rows.lane_key(rows.MARKS, lane.id)
        while (found := store.scan(prefix, limit=2)) and (first := rows.read_place(found[0][0]))[0] < before:
            key, run = found[0]
            slots = first[2] + len(run) // MARK_BYTES
            if len(found) == 1 or rows.read_place(found[1][0])[:2] != first[:2]:
                slots -= 1
                store.put(rows.place_key(rows.MARK, lane.id, (*first[:2], slots)) + run[-MARK_BYTES:], b"")
            forgotten = rows.place_key(rows.FORGOTTEN, lane.id, (*first[:2], 0))
            store.put(forgotten, max(slots.to_bytes(8), store.get(forgotten) or b""))
            store.put(prefix + key, None)
            self._latest.pop(lane, None)
            lane.state.marks -= sum(
                run[at : at + MARK_BYTES] != _NONE for at in range(0, len(run), MARK_BYTES)
            )
            lane.state.forgot_before = max(lane.state.forgot_before, before)
            lane.changed()
            yield

    def _mark(self, ref: Ref) -> bytes:
        return blake2b(ref.hash, digest_size=MARK_BYTES, key=self._secret).digest()

    def _run(self, lane: Lane, ref: Ref) -> tuple[bytes, bytes, int]:
        """The key and the value of the row that has the place, and the place's offset in it."""
        at = ref.slot % _RUN
        first = ref.certificate, ref.round, ref.slot - at
        key, latest = rows.place_key(rows.MARKS, lane.id, first), self._latest.get(lane)
        if latest and latest[0] == key:
            return key, latest[1], at * MARK_BYTES
        return key, (first <= lane.state.delivered and self._store.get(key)) or b"", at * MARK_BYTES
