"""What the machine needs of a disk: an ordered map whose changes are committed all together or not at all.

Knows nothing of what the rows mean. No key of the machine's begins with a zero byte.
"""

from bisect import bisect_left, insort
from typing import Protocol


class Store(Protocol):
    """Reads see uncommitted changes. A commit is durable once the `sync` after it has returned."""

    @property
    def changed(self) -> bool:
        """Whether a commit would have anything to do."""

    @property
    def spare_bytes(self) -> int:
        """How much more the disk could take when that was last measured."""

    def measure(self) -> None:
        """Have `spare_bytes` brought up to date after the next commit."""

    def get(self, key: bytes) -> bytes | None: ...

    def put(self, key: bytes, value: bytes | None) -> None:
        """None deletes the row."""

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        """The rows whose key is `prefix` and then at least `start`, in order, with the prefix cut off."""

    def commit(self) -> None:
        """Never called while a `sync` is under way."""

    def sync(self) -> None:
        """The one method that may be called from another thread. The machine itself never calls it."""

    def close(self) -> None:
        """Drops what was not committed."""


class MemoryStore:
    """A store for a member that need not outlive its process. It can act out a power cut and a backup."""

    def __init__(self, rows: dict[bytes, bytes] | None = None) -> None:
        self.rows = rows or {}
        self.spare_bytes = 1 << 62
        self._keys = sorted(self.rows)
        # The former values of the rows that have changed since the last commit, and since the last sync.
        self._uncommitted: dict[bytes, bytes | None] = {}
        self._unsynced: dict[bytes, bytes | None] = {}

    @property
    def changed(self) -> bool:
        return bool(self._uncommitted)

    @property
    def size(self) -> int:
        return sum(len(key) + len(value) for key, value in self.rows.items())

    def measure(self) -> None:
        pass

    def get(self, key: bytes) -> bytes | None:
        return self.rows.get(key)

    def put(self, key: bytes, value: bytes | None) -> None:
        before = self.rows.get(key)
        self._uncommitted.setdefault(key, before)
        if value is not None:
            self.rows[key] = value
            if before is None:
                insort(self._keys, key)
        elif before is not None:
            del self.rows[key], self._keys[bisect_left(self._keys, key)]

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        found: list[tuple[bytes, bytes]] = []
        for at in range(bisect_left(self._keys, prefix + start), len(self._keys)):
            key = self._keys[at]
            if len(found) == limit or not key.startswith(prefix):
                break
            found.append((key[len(prefix) :], self.rows[key]))
        return found

    def commit(self) -> None:
        self._unsynced, self._uncommitted = self._uncommitted | self._unsynced, {}

    def sync(self) -> None:
        self._unsynced = {}

    def close(self) -> None:
        for key, value in list(self._uncommitted.items()):
            self.put(key, value)
        self._uncommitted = {}

    def copy(self, unsynced: bool = False) -> "MemoryStore":
        """What a power cut would leave now. With `unsynced`, the last commit has reached the disk anyway."""
        rows = self.rows | self._uncommitted | ({} if unsynced else self._unsynced)
        return MemoryStore({key: value for key, value in rows.items() if value is not None})
