"""The values that have been carried as doubled in the oldest open epoch, so that each counts once."""

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.store import Store

_MOST_MARKED = 4096  # values; a further one may be counted once for each member that marks it


class Marks:
    def __init__(self, store: Store) -> None:
        self._store, self._keys = store, {key for key, _ in store.scan(tables.MARKED)}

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
