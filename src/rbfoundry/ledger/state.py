"""Runs committed entries and queries through the application.

Owns "all or nothing" and "exactly once" for commands. Knows nothing of replication or of files.
"""

import heapq
import itertools
import logging
import struct
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, Protocol

import msgspec

from rbfoundry.ledger.application import (
    FORMAT_VERSION,
    RESERVED_PREFIX,
    Application,
    Context,
    Converting,
    Reader,
    Rejected,
    Vetting,
    Wait,
)
from rbfoundry.ledger.disk import START, DiskUnusable, Entry, Position

_POSITION_KEY = RESERVED_PREFIX + b"position"
_BASIS_KEY = RESERVED_PREFIX + b"basis"
ROSTER_KEY = RESERVED_PREFIX + b"roster"
_SESSION_PREFIX = RESERVED_PREFIX + b"session"
_NUMBER = struct.Struct("!Q")
_FEW_SLOTS = 64
_MARK = bytes([FORMAT_VERSION])
"""From format 3 on, an entry starts with its format. An earlier release stops at that byte."""
_encode = msgspec.msgpack.Encoder().encode
_log = logging.getLogger(__name__)

LAST_APPLIED = b""
"""The one query that the log answers itself, with an op in decimal."""

MACHINE_FAILURES = (DiskUnusable, OSError, MemoryError, ImportError)
"""These say nothing about the command, and other replicas will not meet them, so they stop the replica."""


class Table(Reader, Protocol):
    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        """Make all the changes or none. None deletes."""


class Command(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The body of a log entry."""

    client: bytes
    number: int
    oldest_open: int
    """The client will never ask again about its commands with lower numbers."""
    time: float
    role: str
    payload: bytes | None
    """None if there are findings, which stand for it."""
    findings: bytes = b""

    def body(self) -> bytes:
        return _MARK + _encode(self)


class Outcome(msgspec.Struct, array_like=True, frozen=True, tag=True, gc=False):
    answer: bytes = b""
    rejection: str | None = None

    def unwrap(self) -> bytes:
        if self.rejection is not None:
            raise Rejected(self.rejection)
        return self.answer


_decode_command = msgspec.msgpack.Decoder(Command).decode
_decode_outcome = msgspec.msgpack.Decoder(Outcome).decode


def _logged(body: bytes) -> tuple[Command, int]:
    """An entry's command and format."""
    if body[0] <= FORMAT_VERSION:
        return _decode_command(body[1:]), body[0]
    return _decode_command(body), 2


def is_of_earlier_format(entry: Entry) -> bool:
    try:
        return _logged(entry.body)[1] < FORMAT_VERSION
    except msgspec.DecodeError:
        return False


def applied_position(table: Reader) -> Position:
    """The last entry that a table reflects."""
    stored = table.get(_POSITION_KEY)
    return START if stored is None else msgspec.msgpack.decode(stored, type=Position)


def basis(table: Reader) -> bytes:
    """Says up to which entry an earlier release made a table. It is empty if none did.

    A release may apply an old entry differently from the release that logged it. So tables that were upgraded
    at different entries can differ for good, and a follower whose basis is not the leader's copies its table.
    """
    return table.get(_BASIS_KEY) or b""


def roster_entry(table: Reader) -> bytes:
    """The body of the last roster that a table reflects, or nothing."""
    return table.get(ROSTER_KEY) or b""


def sessions_checksum(table: Reader, later: Iterable[Entry] = ()) -> int:
    """As they will be after the `later` entries. Each client has a random name, so it shows what has run."""
    state, checksum = State(draft := Transaction(table), _Idle()), 1
    for entry in later:
        state.apply(entry)
    for key, _ in draft.scan(_SESSION_PREFIX):
        checksum = zlib.crc32(key, checksum)
    return checksum


class _Idle:
    """An application that does nothing, so that a command changes only its client's session."""

    def apply(self, *_: object) -> bytes:
        return b""

    query = apply


def note_upgrade(table: Table, format: int) -> None:
    table.write({_BASIS_KEY: _encode((format, applied_position(table).op, basis(table)))})


def in_range(key: bytes, prefix: bytes, start: bytes | None, reverse: bool) -> bool:
    return key.startswith(prefix) and (start is None or (key <= start if reverse else key >= start))


class Transaction:
    """A table with some writes laid over it."""

    def __init__(self, table: Reader) -> None:
        self._table = table
        self.changes: dict[bytes, bytes | None] = {}

    def get(self, key: bytes) -> bytes | None:
        return self.changes[key] if key in self.changes else self._table.get(key)

    def scan(
        self, prefix: bytes, *, start: bytes | None = None, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        stored = self._table.scan(prefix, start=start, reverse=reverse)
        near = [key for key in self.changes if key.startswith(prefix)]
        changed = {key: self.changes[key] for key in near if in_range(key, prefix, start, reverse)}
        if not changed:
            return stored
        written = sorted(((k, value) for k, value in changed.items() if value is not None), reverse=reverse)
        return heapq.merge(written, (pair for pair in stored if pair[0] not in changed), reverse=reverse)

    def put(self, key: bytes, value: bytes) -> None:
        self.changes[key] = value

    def delete(self, key: bytes) -> None:
        self.changes[key] = None

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        self.changes.update(changes)

    def validate(self) -> None:
        kinds = {*map(type, self.changes), *map(type, self.changes.values())} - {bytes, type(None)}
        if kinds:
            raise TypeError(f"expected keys and values of bytes, not {kinds.pop().__name__}")
        if self.changes and (lowest := min(self.changes))[:1] <= RESERVED_PREFIX:
            raise ValueError(f"key {lowest!r}: expected a first byte other than 0")


class State:
    def __init__(self, table: Table, application: Application) -> None:
        self._table = table
        self._application = application
        self._memory: dict[type, Any] = {}
        self.applied = applied_position(table)
        self.converter = application if isinstance(application, Converting) else None

    @property
    def has_old_rows(self) -> bool:
        return self.converter is not None and self.converter.has_old_rows(self._table)

    def apply(
        self, *entries: Entry, goes_on: Callable[[], bool] = lambda: True
    ) -> tuple[list[Outcome], Collection[bytes]]:
        """Apply the entries after `applied` in one write. Returns their outcomes and the changed keys.

        `goes_on` is asked after each, and may leave the rest for another call.
        """
        batch, outcomes = Transaction(self._table), []
        for op, entry in enumerate(entries, self.applied.op + 1):
            is_command = entry.is_command
            outcomes.append(
                self._once(*_logged(entry.body), op, batch) if is_command else _keep_roster(entry, batch)
            )
            if not goes_on():
                break
        entries = entries[: len(outcomes)]
        position = Position(entries[-1].view, self.applied.op + len(entries))
        batch.put(_POSITION_KEY, _encode(position))
        self._table.write(batch.changes)
        self.applied = position
        if self.converter and any(entry.body[:1] == _MARK for entry in entries) and not self.has_old_rows:
            self.converter = None  # No earlier release's entry can follow.
        return outcomes, batch.changes.keys()

    def query(self, query: bytes, role: str) -> Outcome | Wait:
        if query == LAST_APPLIED:
            return Outcome(b"%d" % self.applied.op)
        try:
            answer = self._application.query(self._table, query, role)
        except MACHINE_FAILURES:
            raise
        except Exception as error:
            return _rejection(error)
        return answer if isinstance(answer, Wait) else Outcome(answer)

    def _once(self, command: Command, format: int, op: int, batch: Transaction) -> Outcome:
        """Run a command unless its client's session, which holds the outcomes still awaited, has seen it."""
        session = _SESSION_PREFIX + command.client
        slot = session + _NUMBER.pack(command.number)
        stored_oldest, earlier = batch.get(session), batch.get(slot)
        oldest = 0 if stored_oldest is None else _NUMBER.unpack(stored_oldest)[0]
        if earlier is not None:
            return _decode_outcome(earlier)
        if command.number < oldest:
            return Outcome(rejection="the client had already stopped waiting for this command")
        if command.oldest_open > oldest:
            batch.put(session, _NUMBER.pack(command.oldest_open))
            for key in _slots(batch, session, range(oldest, command.oldest_open)):
                batch.delete(key)

        transaction = Transaction(batch)
        try:
            context = Context(op, command.time, command.role, command.findings, self._memory, format)
            outcome = Outcome(bytes(self._application.apply(transaction, command.payload or b"", context)))
            transaction.validate()
            batch.changes.update(transaction.changes)
        except MACHINE_FAILURES:
            raise
        except Exception as error:
            outcome = _rejection(error)
        batch.put(slot, _encode(outcome))
        return outcome


def _keep_roster(entry: Entry, batch: Transaction) -> Outcome:
    if entry.body:
        batch.put(ROSTER_KEY, entry.body)
    return Outcome()


def _slots(table: Reader, session: bytes, numbers: range) -> list[bytes]:
    """The keys under which these commands' outcomes may be. A scan would seek in every level of a table."""
    if numbers.stop - numbers.start <= _FEW_SLOTS:
        return [session + _NUMBER.pack(number) for number in numbers]
    stored = table.scan(session, start=session + _NUMBER.pack(numbers.start))
    return list(
        itertools.takewhile((session + _NUMBER.pack(numbers.stop)).__gt__, (key for key, _ in stored))
    )


def vet(application: Vetting | None, command: bytes) -> Outcome:
    try:
        return Outcome(b"" if application is None else application.vet(command))
    except MACHINE_FAILURES:
        raise
    except Exception as error:
        return _rejection(error)


def _rejection(error: Exception) -> Outcome:
    if isinstance(error, Rejected):
        return Outcome(rejection=str(error))
    _log.error("the application failed", exc_info=error)
    return Outcome(rejection=f"the ledger's application failed: {type(error).__name__}: {error}")
