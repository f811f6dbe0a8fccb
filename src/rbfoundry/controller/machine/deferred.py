"""Keeps a member's own broadcasts in order for its own program, after it has had to skip some of them.

It sends the skipped ones again, but its later ones are in earlier slots by then. So those get no entry there
and stay unconfirmed, and all are sent again in their order. The other members drop them as repeats.
"""

from collections.abc import Callable

from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.controller.machine.wire import CARRY, Value


class Deferred:
    def __init__(self, store: Store) -> None:
        self.is_pending: Callable[[bytes], bool] = lambda value_id: False
        self._store = store
        self._ids = read_note(store, "deferred", dict[bytes, dict[bytes, None]], {})  # by flow
        self.unplaced: set[bytes] = set()  # the flows whose lanes must give them new slots

    def has(self, flow: bytes, value_id: bytes) -> bool:
        return value_id in self._ids.get(flow, ())

    def first(self, flow: bytes) -> bytes | None:
        return min(self._ids.get(flow, ()), default=None)

    def on_skipped(self, stream: Stream, value: Value) -> None:
        """This member had put the value in a slot that it skips."""
        if stream.name.lane != CARRY and self.is_pending(value_id := value.id(stream.flow)):
            self._ids.setdefault(stream.flow, {})[value_id] = None
            self.unplaced.add(stream.flow)
            write_note(self._store, "deferred", self._ids)

    def defers(self, stream: Stream, value: Value) -> bool:
        """Call it for each of this member's own values in its turn."""
        if (ids := self._ids.get(stream.flow)) is None:
            return False
        value_id = value.id(stream.flow)
        if is_early := min(ids) < value_id and self.is_pending(value_id):
            ids[value_id] = None
        else:
            ids.pop(value_id, None)
        if not ids:
            del self._ids[stream.flow]
        write_note(self._store, "deferred", self._ids)
        return is_early
