"""A visited set: exact states in order of arrival, with their counters. Knows nothing of who feeds it."""

from typing import Any, NamedTuple

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.space import Space
from rbfoundry.check.spill import Seals, Spill
from rbfoundry.core.accounts import Tally
from rbfoundry.core.deadline import NEVER, Deadline
from rbfoundry.core.verdict import Reason

_UNLIMITED = (1 << 63) - 1
_SLOT_BYTES, _FIRST_SLOTS, _MOST_SLOTS = 4, 64, 1 << 32
NO_MEMORY = "the machine ran out of memory"


class StoreFullError(MemoryError):
    """The visited set can take no more. The tallies of the failed call no longer balance."""

    def __init__(self, reason: Reason, detail: str) -> None:
        super().__init__(detail)
        self.reason = reason


class Counters(NamedTuple):
    """`placements` tallies the initial states that were expanded, as `Accounts.placements` does."""

    generated: Tally
    received: Tally
    stored: Tally
    duplicates: Tally
    expanded: Tally
    placements: Tally


class Room:
    """The bytes that some stores may take between them, for their states and indexes.

    With a `spill` those bytes are in files.
    """

    def __init__(self, size: int, spill: Spill | None = None) -> None:
        self.size, self.spill = min(size, _UNLIMITED), spill
        self.native = ffi.new("int64_t *", self.size)

    @property
    def used(self) -> int:
        return int(self.size - self.native[0])

    def charge(self, size: int) -> None:
        self.native[0] -= size


class Sink:
    """Where successors wait until a store takes them. A router sends some elsewhere.

    With a `capacity`, it is full once it holds that many bytes.
    """

    def __init__(self, router: Any = ffi.NULL, capacity: int = 0) -> None:
        native = ffi.new("Sink *", {"router": router, "capacity": min(capacity, _UNLIMITED)})
        self.native = ffi.gc(native, lambda sink: lib.free(sink.made.bytes))
        self._router = router

    def begin_slice(self, most_bytes: int, deadline: Deadline = NEVER) -> None:
        """Expansion pauses after the state that reaches either limit, until the next slice begins."""
        native = self.native
        native.sliced, native.paused, native.allowance, native.pause_at = True, False, most_bytes, deadline.at

    @property
    def paused(self) -> bool:
        return bool(self.native.paused)

    def take(self) -> bytes:
        _require_successors(self.native.status)
        return drain(self.native.made)


def _require_successors(status: int) -> None:
    if status == lib.SINK_FULL:
        raise StoreFullError(Reason.MEMORY_LIMIT, "no room for all the successors of one state")
    if status == lib.NO_MEMORY:
        raise MemoryError("no memory for more successors")


def drain(buffer: Any) -> bytes:
    """Empty one of the kernel's buffers."""
    size, buffer.used = buffer.used, 0
    return bytes(ffi.buffer(buffer.bytes, size))


class Store:
    """With its states in files, it raises ValueError rather than return or expand damaged ones."""

    def __init__(self, space: Space, room: Room, max_states: int | None = None) -> None:
        self.space = space
        self.room = room
        self._seals = Seals() if room.spill else None
        self.native = ffi.new("Store *")
        if room.spill:  # Its blocks go with it, unless they are cleared sooner.
            self.native.resize = room.spill.resize
        else:
            self.native = ffi.gc(self.native, lib.store_free)
        self.native.space = space.native
        self.native.room = room.native
        self.native.max_states = _UNLIMITED if max_states is None else min(max_states, _UNLIMITED)

    def __len__(self) -> int:
        return int(self.native.count)

    @property
    def counters(self) -> Counters:
        tallies = (getattr(self.native.counters, name) for name in Counters._fields)
        return Counters(*[Tally(tally.states, tally.checksum) for tally in tallies])

    @property
    def bytes_used(self) -> int:
        return int(self.native.states.used + self._slots * _SLOT_BYTES)

    @property
    def _slots(self) -> int:
        return int(self.native.slot_mask + 1 if self.native.slots else 0)

    @property
    def _bytes(self) -> memoryview:
        return memoryview(ffi.buffer(self.native.states.bytes, self.native.states.used))

    def seal(self) -> None:
        """Take the checksums of new states, before the system has had time to move them to the disk."""
        if self._seals:
            self._seals.extend(self._bytes)

    def states(self, low: int, high: int) -> bytes:
        self._require_stored(low, high)
        width = self.space.width
        return bytes(ffi.buffer(self.native.states.bytes + low * width, (high - low) * width))

    def insert(self, batch: bytes) -> None:
        """Raises StoreFullError."""
        count, rest = divmod(len(batch), self.space.width)
        if rest:
            raise ValueError(f"a batch of {len(batch)} bytes: expected states of {self.space.width} each")
        self.raise_if_full(lib.store_insert(self.native, batch, count))
        self.seal()

    def seed(self, sink: Sink) -> None:
        """Generate the initial states, into a sink that is empty."""
        lib.store_seed(self.native, sink.native)

    def expand(self, low: int, high: int, sink: Sink) -> bytes | None:
        """Generate the successors of the states at positions `low` to `high`. Stops at a violating state."""
        return self.expand_slice(range(low, high), sink)[1]

    def expand_slice(self, part: range, sink: Sink) -> tuple[range, bytes | None]:
        """The same until the sink pauses. Also returns the positions that were expanded."""
        self._require_stored(part.start, part.stop)
        position = ffi.new("uint64_t *", part.start)
        status = lib.store_expand(self.native, position, part.stop, sink.native)
        _require_successors(status)
        self._require_stored(part.start, end := position[0])  # The disk may have been read again meanwhile.
        return range(part.start, end), self.states(end, end + 1) if status == lib.VIOLATION else None

    def clear(self) -> None:
        """Give the states' memory back. The counters stay."""
        self.room.charge(-self.bytes_used)
        lib.store_free(self.native)
        self.native.states = ffi.NULL, 0, 0
        self.native.slots, self.native.slot_mask, self.native.count = ffi.NULL, 0, 0
        self._seals = self._seals and Seals()

    def raise_if_full(self, status: int) -> None:
        if status == lib.STATE_LIMIT:
            raise StoreFullError(Reason.STATE_LIMIT, f"stopped at the limit of {len(self):,} states")
        if status == lib.NO_MEMORY:
            full = f"no room for more than {len(self):,} states in {self.bytes_used:,} bytes"
            raise StoreFullError(Reason.MEMORY_LIMIT, NO_MEMORY if self._may_take_one() else full)
        _require_successors(status)

    def _may_take_one(self) -> bool:
        """Whether the limits allow another state, with the larger index that it may need."""
        slots, left = self._slots, self.room.size - self.room.used
        if len(self) < slots * 3 // 4:
            return left >= self.space.width
        return slots < _MOST_SLOTS and left >= (slots or _FIRST_SLOTS) * _SLOT_BYTES + self.space.width

    def _require_stored(self, low: int, high: int) -> None:
        if not 0 <= low <= high <= len(self):
            raise IndexError(f"positions {low} to {high}: expected 0 to {len(self)}")
        if self._seals:
            self._seals.require(self._bytes, low * self.space.width, high * self.space.width)
