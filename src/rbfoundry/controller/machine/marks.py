"""Who has carried a value as doubled, in the oldest open epoch.

A mark has no proof, so it takes more of them than there can be liars. Each lands once, so they are saved.
"""

import msgspec

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.wire import encode

_MOST_MARKED = 4096  # values

_decode_carriers = msgspec.msgpack.Decoder(list[str]).decode


class Marks:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._carriers = {key: _decode_carriers(row) for key, row in store.scan(tables.MARKED)}

    def carriers(self, key: bytes) -> list[str]:
        return self._carriers.get(key, [])

    def add(self, key: bytes, carrier: str) -> bool:
        """Returns False if there is no room for it."""
        if key not in self._carriers and len(self._carriers) >= _MOST_MARKED:
            return False
        self._carriers[key] = sorted({*self.carriers(key), carrier})
        self._store.put(tables.MARKED + key, encode(self._carriers[key]))
        return True

    def clear(self) -> None:
        for key in self._carriers:
            self._store.put(tables.MARKED + key, None)
        self._carriers = {}
