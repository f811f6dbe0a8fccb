"""A ledger's parts in memory: a table, a log, and a disk that can lose its unsynced tail and be copied."""

import copy
import random
from collections.abc import Iterator, Mapping, Sequence

from rbfoundry.ledger.application import Application, Vetting, Wait
from rbfoundry.ledger.disk import START, DiskUnusable, Entry, Meta, Position
from rbfoundry.ledger.state import Command, State, applied_position, in_range, vet

ROWS_VERIFIED = 12


class Rotten(DiskUnusable):
    pass


class MemoryTable:
    """The naive twin of the table on disk."""

    def __init__(self, pairs: Mapping[bytes, bytes] | None = None) -> None:
        self.pairs = dict(pairs or {})
        self.rotten: frozenset[bytes] = frozenset()
        """The keys whose rows fail their checksums."""

    def get(self, key: bytes) -> bytes | None:
        if key in self.rotten:
            raise Rotten(f"the row {key!r} fails its checksum")
        return self.pairs.get(key)

    def verify(self, start: bytes, size: int) -> bytes | None:
        """A few rows, so that a whole table takes several calls."""
        keys = sorted(key for key in {*self.pairs, *self.rotten} if key >= start)
        for key in keys[:ROWS_VERIFIED]:
            self.get(key)
        return keys[ROWS_VERIFIED] if len(keys) > ROWS_VERIFIED else None

    def scan(
        self, prefix: bytes, *, start: bytes | None = None, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        pairs = (pair for pair in self.pairs.items() if in_range(pair[0], prefix, start, reverse))
        return iter(sorted(pairs, reverse=reverse))

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        for key, value in changes.items():
            if value is None:
                self.pairs.pop(key, None)
            else:
                self.pairs[key] = value


class MemoryLedger:
    """An application on one table in memory, with no replication. For testing applications."""

    def __init__(self, application: Application) -> None:
        self.table = MemoryTable()
        self._vetting = application if isinstance(application, Vetting) else None
        self._state = State(self.table, application)

    def submit(self, command: bytes, role: str, time: float = 0.0) -> bytes:
        number = self._state.applied.op
        findings = vet(self._vetting, command).unwrap()
        body = Command(b"memory", number, number, time, role, command, findings).body()
        return self._state.apply(Entry(1, body))[0][0].unwrap()

    def query(self, query: bytes, role: str) -> bytes | Wait:
        result = self._state.query(query, role)
        return result if isinstance(result, Wait) else result.unwrap()


class MemoryLog:
    """The naive twin of the log on disk."""

    def __init__(self) -> None:
        self.base = self.last = START
        self.synced = 0
        self.generation = 0
        self._entries: list[Entry] = []

    def view_at(self, op: int) -> int | None:
        if op == self.base.op:
            return self.base.view
        return self._entries[op - self.base.op - 1].view if self.base.op < op <= self.last.op else None

    def read(self, first: int, last: int, max_bytes: int) -> list[Entry]:
        """At most three entries, so that catching up takes several messages."""
        if not self.base.op < first <= self.last.op:
            raise IndexError(f"op {first} is outside the log")
        return self._entries[first - self.base.op - 1 : min(last, first + 2) - self.base.op]

    def append(self, entries: Sequence[Entry]) -> None:
        self._hold([*self._entries, *entries])

    def truncate(self, op: int) -> None:
        self._hold(self._entries[: op - self.base.op])
        self.synced = min(self.synced, op)
        self.generation += 1

    def fit(self, applied: Position) -> None:
        if self.view_at(applied.op) != applied.view:
            self.base, self.synced = applied, applied.op
            self.truncate(applied.op)

    def trim(self, op: int) -> None:
        op = min(op, self.synced)
        if op > self.base.op:
            kept, self.base = self._entries[op - self.base.op :], Position(self.view_at(op) or 0, op)
            self._hold(kept)

    def _hold(self, entries: list[Entry]) -> None:
        """The list is replaced and never changed, so a shallow copy of a log is a true one."""
        self._entries = entries
        self.last = Position(entries[-1].view, self.base.op + len(entries)) if entries else self.base


class MemoryDisk:
    def __init__(self, meta: Meta) -> None:
        self.meta = meta
        self.log = MemoryLog()
        self.checkpoint = MemoryTable()
        """The durable table. It is replaced and never changed."""
        self.floor = 0
        """The entries up to this op are committed, and synced here."""
        self.rotten: frozenset[bytes] = frozenset()
        """The keys of its table whose rows fail their checksums."""
        self.has_rotted = False
        """Whether that began on this disk, and did not come with a copy."""
        self._saves = 0

    def save(self, meta: Meta) -> None:
        self.meta = meta
        self._saves += 1

    @property
    def blocking_syncs(self) -> int:
        """How many syncs the replica's loop has waited for. A save takes two, and so does a truncation."""
        return 2 * (self._saves + self.log.generation)

    def after_power_loss(self, chance: random.Random) -> "MemoryDisk":
        """A copy that holds what was synced, and perhaps some more."""
        survivor = copy.copy(self)
        log = survivor.log = copy.copy(self.log)
        log.truncate(chance.choice([log.synced, chance.randint(log.synced, log.last.op)]))
        log.synced = log.last.op
        log.fit(applied_position(self.checkpoint))
        return survivor

    def durably_holds(self, position: Position) -> bool:
        in_log = position.op <= self.log.synced and self.log.view_at(position.op) == position.view
        return in_log or position.op <= applied_position(self.checkpoint).op
