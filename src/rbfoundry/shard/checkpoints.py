"""The checkpoints that one worker has of one check: those of its own ranges, and backups of others' ranges.

A checkpoint is two files. The *body* has the range's states in compressed chunks, and only grows. The *head*
is replaced at each save. It names the check, the layout and the range, has the range's books, and pins the
body's length and checksum. Whatever fails a test here is treated as absent, and so is computed again.
"""

import contextlib
import hashlib
import struct
import zlib
from collections.abc import Container, Iterator
from dataclasses import dataclass
from typing import Protocol

import msgspec

from rbfoundry.shard.messages import Gap, Piece, Stock
from rbfoundry.shard.plan import NOBODY, Layout, Plan

PIECE_BYTES = 256 << 10
SPARE_SAVES = 50
_CHUNK = struct.Struct("<II")  # its length, and the checksum of the chunks so far
_DIGEST_BYTES = 32
_WAITED = "waited"
"""A file with the milliseconds of `Stock.waited`. It needs no checksum, since any value costs only time."""


class Disk(Protocol):
    """The files of one check. Any call may raise OSError, and any file may be lost or damaged."""

    def names(self) -> list[str]: ...
    def size(self, name: str) -> int:
        """0 if there is no such file."""

    def read(self, name: str, offset: int, size: int) -> bytes: ...
    def write(self, name: str, offset: int, data: bytes) -> None:
        """The file then ends with `data`."""

    def replace(self, name: str, data: bytes) -> None: ...
    def remove(self, name: str) -> None: ...


class _Head(msgspec.Struct, array_like=True):
    check: str
    layout: Layout
    index: int
    work: int
    seconds: float
    size: int
    checksum: int
    books: bytes


@dataclass(slots=True)
class Body:
    """How much of a body has been read or written, and how much of that has been sent to its backup."""

    states: int = 0
    size: int = 0
    checksum: int = 0
    backup: int = NOBODY
    sent: int = 0
    is_due: bool = False


class Checkpoints:
    def __init__(self, disk: Disk, check: str) -> None:
        self.seconds = 0.0
        """For how long the check has been at work, as far as its checkpoints tell."""
        self._disk, self._check = disk, check
        self._waited = 0.0
        with contextlib.suppress(OSError, ValueError):
            self._waited = abs(int(disk.read(_WAITED, 0, 20))) / 1000
        self._layout = Layout(b"", 0)
        self._works: dict[int, int] = {}
        self._bodies: dict[int, Body] = {}
        self._backups: list[int] = []
        self._backed_up: dict[int, int] = {}
        """The tenure of each range whose backup is here."""
        self.in_step: set[int] = set()
        self._spare: dict[int, int] = {}
        """For how many more saves each checkpoint is kept that is no longer needed."""
        heads = []
        for index in self._indexes():
            with contextlib.suppress(OSError, ValueError):
                heads.append(msgspec.structs.replace(self._read_head(index), books=b""))
        if heads:
            self._layout = max(heads, key=lambda head: head.work).layout
        for head in heads:
            self._note(head)

    @property
    def stock(self) -> Stock:
        return Stock(self._layout, self.seconds, dict(self._works), frozenset(self.in_step), self._waited)

    @property
    def has_pieces(self) -> bool:
        return any(body.is_due for body in self._bodies.values())

    def follow(self, plan: Plan, incarnation: int, adopted: list[int]) -> None:
        """A checkpoint that this shard no longer needs is kept while its successor is being made."""
        owners, self._backups = plan.owner_incarnations(), plan.backup_incarnations()
        backed_up = {at: plan.tenures[at] for at, one in enumerate(self._backups) if one == incarnation}
        self.in_step = {index for index in self.in_step if backed_up.get(index) == self._backed_up[index]}
        self._backed_up = backed_up
        if plan.layout != self._layout:
            self._layout, self._works = plan.layout, {}
        for index in self._indexes() - self._works.keys() - self._bodies.keys() - self._backed_up.keys():
            self._remove(index)
        needed = self._backed_up.keys() | {
            at for at, owner in enumerate(owners) if owner in (incarnation, NOBODY)
        }
        self._spare = {index: self._spare.get(index, SPARE_SAVES) for index in self._works.keys() - needed}
        self._bodies = {index: body for index, body in self._bodies.items() if owners[index] == incarnation}
        self._bodies |= {index: Body() for index in adopted}
        for index, body in self._bodies.items():
            if body.backup != self._backups[index]:
                body.backup, body.sent, body.is_due = self._backups[index], 0, body.size > 0

    def age(self, seconds: float) -> None:
        """The shard has saved, after so many more seconds of work."""
        self.seconds += seconds
        for body in self._bodies.values() if seconds else ():
            body.is_due |= body.sent < body.size
        self._spare = {index: saves - 1 for index, saves in self._spare.items() if saves}
        for index in (index for index, saves in self._spare.items() if not saves):
            self._remove(index)

    def wait(self, seconds: float) -> None:
        """Some range has had no owner for so many more seconds. With 0, all have one again."""
        if seconds or self._waited:
            self._waited = self._waited + seconds if seconds else 0.0
            with contextlib.suppress(OSError):
                self._disk.replace(_WAITED, b"%d" % (1000 * self._waited))

    def load(self, index: int, read: Body) -> tuple[bytes, Iterator[bytes]]:
        """A range's books, and its chunks past those that are `read`. Each raises OSError or ValueError."""
        if (head := self._read_head(index)).layout != self._layout:
            raise ValueError(f"the checkpoint of range {index} divides the states otherwise")
        return head.books, self._chunks(head, read)

    def go_on_from(self, index: int, read: Body, states: int) -> None:
        """An adopted range has started with the `states` that were `read`, or else empty."""
        body = self._bodies[index]
        body.size, body.checksum = (read.size, read.checksum) if states else (0, 0)
        body.states, body.sent, body.is_due = states, 0, states > 0
        if not states:
            self._remove(index)

    def saved_states(self, index: int) -> int:
        """How many states the body has. One that has been cut short or deleted begins again."""
        if self._disk.size(f"{index}.body") < self._bodies[index].size:
            self.go_on_from(index, Body(), 0)
        return self._bodies[index].states

    def append(self, index: int, chunk: bytes, states: int) -> None:
        """Add a chunk, after which the body has so many `states`."""
        body = self._bodies[index]
        checksum = zlib.crc32(chunk, body.checksum)
        self._disk.write(f"{index}.body", body.size, _CHUNK.pack(len(chunk), checksum) + chunk)
        body.states, body.size, body.checksum = states, body.size + _CHUNK.size + len(chunk), checksum

    def commit(self, index: int, work: int, books: bytes) -> None:
        body = self._bodies[index]
        head = _Head(self._check, self._layout, index, work, self.seconds, body.size, body.checksum, books)
        encoded = msgspec.msgpack.encode(head)
        self._disk.replace(f"{index}.head", hashlib.sha256(encoded).digest() + encoded)
        self._works[index], body.is_due = work, True

    def next_piece(self, tenures: bytes, ready: Container[int]) -> tuple[int, Piece] | None:
        """The next part that a backup lacks, of those kept by the `ready` incarnations, and its keeper."""
        for index, body in self._bodies.items():
            if body.is_due and body.backup in ready:
                body.is_due, size = False, min(body.size - body.sent, PIECE_BYTES)
                with contextlib.suppress(OSError):
                    is_last = body.sent + size == body.size
                    data = self._disk.read(f"{index}.body", body.sent, size) if size else b""
                    head = self._read(f"{index}.head") if is_last else b""
                    piece = Piece(index, tenures[index], body.sent, data, head)
                    body.sent, body.is_due = body.sent + size, not is_last
                    return body.backup, piece
        return None

    def take(self, piece: Piece) -> Gap | None:
        """Add to a backup. If that fails, the owner is told where to go on from at its next save.

        Each new owner sends the whole body. An older copy stays good for as long as the two agree.
        """
        index, name, size = piece.index, f"{piece.index}.body", 0
        if self._backed_up.get(index) != piece.tenure:
            return None
        with contextlib.suppress(OSError, ValueError):
            if (size := min(had := self._disk.size(name), piece.offset)) == piece.offset:
                overlap = self._disk.read(name, size, len(piece.data)) if had > size else b""
                if not piece.data.startswith(overlap):
                    self._works.pop(index, None)
                    self._disk.remove(f"{index}.head")
                if overlap != piece.data:
                    self._disk.write(name, size, piece.data)
                if piece.head:
                    head = self._decode(index, piece.head)
                    self._disk.replace(f"{index}.head", piece.head)
                    self._note(head)
                    self.in_step.add(index)
                return None
        self.in_step.discard(index)
        return Gap(index, size)

    def rewind(self, gap: Gap) -> None:
        if body := self._bodies.get(gap.index):
            body.sent, body.is_due = min(body.sent, gap.size), False

    def _chunks(self, head: _Head, read: Body) -> Iterator[bytes]:
        name = f"{head.index}.body"
        while (start := read.size + _CHUNK.size) < head.size:
            size, expected = _CHUNK.unpack(self._disk.read(name, read.size, _CHUNK.size).ljust(_CHUNK.size))
            chunk = self._disk.read(name, start, min(size, head.size - start))
            if zlib.crc32(chunk, read.checksum) != expected or not chunk:
                break
            read.size, read.checksum = start + size, expected
            yield chunk
        if (read.size, read.checksum) != (head.size, head.checksum):
            raise ValueError(f"the states of range {head.index} are damaged after byte {read.size}")

    def _indexes(self) -> set[int]:
        with contextlib.suppress(OSError):
            return {int(stem) for name in self._disk.names() if (stem := name.partition(".")[0]).isdecimal()}
        return set()

    def _read(self, name: str) -> bytes:
        return self._disk.read(name, 0, self._disk.size(name))

    def _read_head(self, index: int) -> _Head:
        return self._decode(index, self._read(f"{index}.head"))

    def _decode(self, index: int, data: bytes) -> _Head:
        if hashlib.sha256(encoded := data[_DIGEST_BYTES:]).digest() != data[:_DIGEST_BYTES]:
            raise ValueError(f"the head of range {index} is damaged")
        head = msgspec.msgpack.decode(encoded, type=_Head)
        if (head.check, head.index) != (self._check, index):
            raise ValueError(f"the head of range {index} belongs to range {head.index} of check {head.check}")
        return head

    def _note(self, head: _Head) -> None:
        if head.layout == self._layout:
            self._works[head.index], self.seconds = head.work, max(self.seconds, head.seconds)

    def _remove(self, index: int) -> None:
        self._works.pop(index, None)
        with contextlib.suppress(OSError):
            self._disk.remove(f"{index}.head")
            self._disk.remove(f"{index}.body")
