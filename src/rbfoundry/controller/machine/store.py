"""What the machine needs of a disk: an ordered map whose changes are committed all together or not at all.

Knows nothing of what the rows mean, apart from the first byte of their keys.
"""

from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from rbfoundry.controller.machine.wire import encode

# A key is one of these, and then what is named.
NOTE = b"n"  # a name
STREAM = b"s"  # stream
FLOW = b"f"  # flow
VALUE = b"v"  # stream, slot
DIGEST = b"d"  # stream, slot: of a value that has been pruned
SUMMARY = b"h"  # stream, block of slots: of digests that have been pruned
LAST = b"z"  # stream: the slot and value that show how far it went, once the history has none of it
ENDORSED = b"e"  # stream: the gap that this member has agreed to skip
OPEN = b"o"  # stream, slot: an instance in which this member has acted
PART = b"b"  # stream, slot, digest, number: part of a large payload
ENTRY = b"l"  # position in the log
SEEN = b"i"  # flow, id
PARCEL = b"c"  # stream, slot, digest: a value of a sealed epoch that this member must carry
MARKED = b"m"  # the key of a parcel whose value has been carried as doubled
PENDING = b"p"  # lane, tag: an own broadcast that is not confirmed yet

Note = TypeVar("Note")


class Surroundings(NamedTuple):
    """The machine's only clock and only source of randomness."""

    monotonic: Callable[[], float]
    time_ns: Callable[[], int]
    random_bytes: Callable[[int], bytes]
    thread_time: Callable[[], float] = float  # only to charge peers for work; by default it is free


class Store(Protocol):
    """Reads see uncommitted changes. A commit is durable once the `sync` after it has returned."""

    @property
    def changed(self) -> bool:
        """Whether a commit would have anything to do."""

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
    """For a member that need not outlive its process."""

    def __init__(self) -> None:
        self.rows: dict[bytes, bytes] = {}
        self.changed = False

    def get(self, key: bytes) -> bytes | None:
        return self.rows.get(key)

    def put(self, key: bytes, value: bytes | None) -> None:
        self.changed = True
        if value is None:
            self.rows.pop(key, None)
        else:
            self.rows[key] = value

    def scan(self, prefix: bytes, start: bytes = b"", limit: int = -1) -> list[tuple[bytes, bytes]]:
        first = prefix + start
        keys = sorted(key for key in self.rows if key >= first and key.startswith(prefix))
        return [(key[len(prefix) :], self.rows[key]) for key in (keys if limit < 0 else keys[:limit])]

    def commit(self) -> None:
        self.changed = False

    def sync(self) -> None:
        pass

    def close(self) -> None:
        pass


class Commits:
    """Numbers the commits, so that an effect can wait until the changes before it are on disk."""

    def __init__(self) -> None:
        self.next = 1  # the commit that will hold the changes made now
        self.durable = 0
        self.wanted = False

    def want(self) -> int:
        self.wanted = True
        return self.next


def stream_key(table: bytes, stream: bytes) -> bytes:
    """No origin's name holds a zero byte, so one stream's keys never run into another's."""
    return table + stream + b"\0"


def slot_key(table: bytes, stream: bytes, slot: int) -> bytes:
    return stream_key(table, stream) + slot.to_bytes(8)


def read_slot_key(key: bytes) -> tuple[bytes, int]:
    """The stream and slot in a key that has lost its table."""
    return key[:-9], int.from_bytes(key[-8:])


def read_note(store: Store, name: str, kind: type[Note], default: Note) -> Note:
    data = store.get(NOTE + name.encode())
    return default if data is None else msgspec.msgpack.decode(data, type=kind)


def write_note(store: Store, name: str, value: object) -> None:
    store.put(NOTE + name.encode(), encode(value))
