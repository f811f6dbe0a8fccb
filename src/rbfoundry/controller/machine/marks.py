"""The values that have been carried as doubled in the oldest open epoch, so that each counts once.

A mark concerns only a member that has skipped the slot, or has filled it from a parcel or asleep.
"""

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.store import Store, read_note, write_note

_MOST_MARKED = 4096  # values; a further one may be counted once for each member that marks it


class Marks:
    def __init__(self, store: Store) -> None:
        self._store, self._keys = store, {key for key, _ in store.scan(tables.MARKED)}
        self._unsure = read_note(store, "unsure_slots", dict[bytes, tuple[int, int]], {})  # by stream: slots

    def note_unsure(self, taken: dict[bytes, range]) -> None:
        """By stream: slots in which its peers may have had another value first."""
        for stream_id, slots in taken.items():
            start, stop = self._unsure.get(stream_id, (slots.start, slots.stop))
            self._unsure[stream_id] = min(start, slots.start), max(stop, slots.stop)
        write_note(self._store, "unsure_slots", self._unsure)

    def is_unsure(self, stream_id: bytes, slot: int) -> bool:
        return slot in range(*self._unsure.get(stream_id, (0, 0)))

    def __contains__(self, key: bytes) -> bool:
        return key in self._keys

    def add(self, key: bytes) -> None:
        if len(self._keys) < _MOST_MARKED:
            self._keys.add(key)
            self._store.put(tables.MARKED + key, b"+")

    def clear(self) -> None:
        for key in sorted(self._keys):
            self._store.put(tables.MARKED + key, None)
        self._keys = set()
