"""The library: a shelf of shapes for each fault model, with its ranker. Nothing in it is trusted.

A library is immutable. `learned` gives a new one, which shares every shelf that is unchanged.
"""

import hashlib
from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.search.plans.shapes import ranker
from rbfoundry.search.plans.shapes.outlines import OUTLINE, outline_of
from rbfoundry.search.plans.shapes.ranker import FEATURES, GUESSED, Weights
from rbfoundry.search.plans.shapes.shape import ENGINES, Lesson, Note, packed, read_note

MOST_SHAPES = 2500
"""On one shelf. A full shelf drops the tenth that has won least lately."""
MOST_ADDED = 1000
"""The shapes that a cluster adds to one shelf."""
_MOST_LESSONS, _REFIT_PERIOD = 3000, 20  # for one shelf; and in notes
_WIN = 400  # a win keeps a shape for as long as this many notes would age it
SUFFIX = ".shelf"
_FORMAT = b"rbfoundry shelf 1\n"


class Entry(Struct, frozen=True, array_like=True, gc=False):
    digest: bytes
    shape: bytes
    key: str = ""  # of the verdict that proved it, unless it came with the library
    wins: int = 0  # the plans that came from it
    used: int = 0  # the shelf's count of notes, when it was added or last won


class Studied(Struct, frozen=True, array_like=True, gc=False):
    """The note of the plan that the verdict `key` proves, with any shape as a shelf holds one."""

    key: str
    parent: bytes
    lessons: tuple[Lesson, ...]
    shape: bytes = b""
    outline: bytes = b""

    @staticmethod
    def of(key: str, note: Note) -> "Studied":
        lessons = tuple(one for one in note.lessons if len(one.features) == len(FEATURES))
        shape = (packed(note.shape), outline_of(note.shape)) if note.shape else ()
        return Studied(key, note.parent, lessons, *shape)


class Shelf(Struct, frozen=True):
    """`outlines` are those of the entries, for the placer. There are weights and a prior for each engine."""

    entries: tuple[Entry, ...] = ()
    outlines: bytes = b""
    weights: tuple[Weights, ...] = (GUESSED,) * len(ENGINES)
    priors: tuple[Weights, ...] = (GUESSED,) * len(ENGINES)
    lessons: tuple[tuple[str, Lesson], ...] = ()  # each with its verdict's key
    notes: int = 0

    def learned(self, notes: Sequence[Studied], most: int) -> "Shelf":
        """With more than the `most` shapes, it drops a tenth more than it must."""
        entries, outlines = {one.digest: one for one in self.entries}, [self.outlines]
        for count, note in enumerate(notes, self.notes + 1):
            if parent := entries.get(note.parent):
                entries[note.parent] = replace(parent, wins=parent.wins + 1, used=count)
            if note.shape and (digest := hashlib.sha256(note.outline).digest()[:8]) not in entries:
                entries[digest] = Entry(digest, note.shape, note.key, 0, count)
                outlines.append(note.outline)
        lessons = (*self.lessons, *((note.key, one) for note in notes for one in note.lessons))
        shelf = replace(self, entries=tuple(entries.values()), outlines=b"".join(outlines))
        shelf = replace(shelf, lessons=lessons[-_MOST_LESSONS:], notes=self.notes + len(notes))
        shelf = shelf.pruned(most * 9 // 10) if len(entries) > most else shelf
        return shelf if shelf.notes // _REFIT_PERIOD == self.notes // _REFIT_PERIOD else shelf.refitted()

    def supplement(self, notes: Sequence[Studied]) -> "Shelf":
        """What these notes add to it: their best new shapes, and new weights."""
        added = Shelf(weights=self.weights, priors=self.weights).learned(notes, MOST_ADDED)
        own = {one.digest for one in self.entries}
        added = added._only([at for at, one in enumerate(added.entries) if one.digest not in own])
        return replace(added, lessons=())

    def supplemented(self, added: "Shelf") -> "Shelf":
        return replace(added, entries=self.entries + added.entries, outlines=self.outlines + added.outlines)

    def pruned(self, most: int) -> "Shelf":
        worth = [one.used + _WIN * one.wins.bit_length() for one in self.entries]
        return self._only(sorted(sorted(range(len(worth)), key=lambda at: -worth[at])[:most]))

    def refitted(self) -> "Shelf":
        weights = (
            ranker.fitted(prior, [one for _, one in self.lessons if one.engine == engine])
            for engine, prior in enumerate(self.priors)
        )
        return replace(self, weights=tuple(weights))

    def to_bytes(self, level: int = 1) -> bytes:
        return _FORMAT + zstandard.ZstdCompressor(level, write_checksum=True).compress(
            msgspec.msgpack.encode(self)
        )

    @staticmethod
    def from_bytes(data: bytes) -> "Shelf":
        """Raises InputError on damage."""
        if not data.startswith(_FORMAT):
            raise InputError("it is not a shelf of shapes in this release's format")
        try:
            return msgspec.msgpack.decode(zstandard.decompress(data[len(_FORMAT) :]), type=Shelf)
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise InputError(f"the shelf of shapes is damaged: {error}") from None

    def _only(self, places: list[int]) -> "Shelf":
        outlines = np.frombuffer(self.outlines, np.uint8).reshape(-1, OUTLINE.itemsize)[places].tobytes()
        return replace(self, entries=tuple(self.entries[at] for at in places), outlines=outlines)


class Library:
    """The shelves in a folder, each read when it is first needed, and those that have `changed`."""

    def __init__(self, folder: Path | None = None, changed: Mapping[str, Shelf] | None = None) -> None:
        self.changed = dict(changed or {})
        self._files = (
            {file.name.removesuffix(SUFFIX): file for file in folder.glob(f"*{SUFFIX}")} if folder else {}
        )
        self._read: dict[str, Shelf] = {}
        self._supplements: Mapping[str, bytes] = {}

    @property
    def names(self) -> list[str]:
        stored = (name.replace("=", ":").replace("_", " ") for name in self._files)
        return sorted({*self.changed, *self._supplements, *stored})

    def shelf(self, name: str) -> Shelf:
        """An empty one, if there is none. Raises InputError if its file is damaged."""
        if name in self._supplements and name not in self.changed:
            self.changed[name] = self._stored(name).supplemented(Shelf.from_bytes(self._supplements[name]))
        return self.changed.get(name) or self._stored(name)

    def learned(self, key: str, note: bytes) -> "Library":
        """With the note of the plan that the verdict `key` proves. A damaged one teaches nothing."""
        if not (read := read_note(note)):
            return self
        shelf = self.shelf(read.shelf).learned([Studied.of(key, read)], MOST_SHAPES)
        return self.with_shelves({read.shelf: shelf})

    def with_supplements(self, supplements: Mapping[str, bytes]) -> "Library":
        """The stored shelves, and what a learner has added to some. Each is read when it is first needed."""
        library = self.with_shelves({})
        library._supplements = supplements
        return library

    def with_shelves(self, shelves: Mapping[str, Shelf]) -> "Library":
        library = Library(None, self.changed | dict(shelves))
        library._files, library._read = self._files, self._read
        return library

    def _stored(self, name: str) -> Shelf:
        if not (file := self._files.get(file_name(name).removesuffix(SUFFIX))):
            return Shelf()
        if name not in self._read:
            try:
                self._read[name] = Shelf.from_bytes(file.read_bytes())
            except InputError as error:
                raise InputError(f"{file}: {error}") from None
        return self._read[name]


def file_name(shelf: str) -> str:
    return shelf.replace(":", "=").replace(" ", "_") + SUFFIX


@cache
def shipped() -> Library:
    return Library(Path(__file__).with_name("shipped"))
