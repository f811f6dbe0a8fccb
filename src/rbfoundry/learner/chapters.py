"""What the ledger's passes give the two libraries, kept in chapters that do not depend on each other.

A chapter is a fixed range of the ledger's positions. So a disputed verdict is forgotten by reading one
chapter again, and the libraries then equal those of a learner that never saw it.
"""

import hashlib
import math
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct, field

from rbfoundry import api
from rbfoundry.catalog.commands import Page
from rbfoundry.catalog.records import VerdictRecord, unpack_body
from rbfoundry.cluster.training import short_digest
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.search.learning.library import Family, Faults, Library
from rbfoundry.search.plans.shapes.library import Studied
from rbfoundry.search.plans.shapes.shape import read_note
from rbfoundry.system.durable import write_file

CHAPTER = 8192
"""In positions."""
MOST_NOTES, MOST_CHAPTERS = 8000, 64
"""A shelf is made from its latest notes, in the latest chapters that have any."""
RACES_IN_A_POINT, MOST_POINTS, FEWEST_RACES = 25, 24, 10
_OCTAVE = 100  # units of a logarithm to a doubling


class _Pass(Struct, array_like=True):
    """A text, and the models under which the latest verdicts passed it."""

    n: int = 0
    source: str = ""
    family: Family = ()
    steps: int = 0


class _Point(Struct, array_like=True, frozen=True, gc=False):
    """Some plans in a row: those that came from a shape, those that are one, and sums over their races."""

    plans: int = 0
    fitted: int = 0
    shapes: int = 0
    races: int = 0
    octaves: int = 0
    squares: int = 0

    def speed_up(self) -> tuple[float, ...]:
        """The geometric mean, and about its 95% interval. Nothing while the races are too few."""
        if self.races < FEWEST_RACES:
            return ()
        mean = self.octaves / self.races
        margin = 2.1 * math.sqrt(max(self.squares / self.races - mean**2, 0) / (self.races - 1))
        return tuple(round(2 ** (one / _OCTAVE), 2) for one in (mean, mean - margin, mean + margin))

    def __add__(self, other: "_Point") -> "_Point":
        return _Point(*map(sum, zip(*map(msgspec.structs.astuple, (self, other)), strict=True)))


class _Content(Struct, array_like=True):
    examples: Library = field(default_factory=Library)
    notes: dict[str, list[Studied]] = field(default_factory=dict)  # by shelf


class _Summary(Struct, array_like=True, frozen=True, gc=False):
    """`chain` is a digest of the keys in order, so that any slip shows. `content` names a file, if any."""

    chain: bytes = b""
    learned: int = 0
    content: str = ""
    examples: str = ""  # their digest
    notes: dict[str, int] = {}
    points: tuple[_Point, ...] = ()


class _Open(Struct, array_like=True):
    """A chapter that has been read up to the position `next`."""

    next: int
    chain: bytes = b""
    learned: int = 0
    latest: _Pass = field(default_factory=_Pass)
    content: _Content = field(default_factory=_Content)
    points: list[_Point] = field(default_factory=list)

    def summary(self, content: str = "") -> _Summary:
        examples = self.content.examples
        return _Summary(
            self.chain,
            self.learned,
            content,
            short_digest(msgspec.msgpack.encode(examples)) if examples.examples else "",
            {name: len(notes) for name, notes in self.content.notes.items()},
            tuple(_merged(self.points)),
        )

    def add_plan(self, record: VerdictRecord, *, keeps_shapes: bool) -> None:
        if note := read_note(record.note or b""):
            if keeps_shapes:
                self.content.notes.setdefault(note.shelf, []).append(Studied.of(record.key, note))
            races = [round(_OCTAVE * one) for one in note.races]
            is_shape = keeps_shapes and bool(note.shape)
            point = _Point(
                1, bool(note.parent), is_shape, len(races), sum(races), sum(one**2 for one in races)
            )
            is_partial = self.points and self.points[-1].races < RACES_IN_A_POINT
            self.points.append(self.points.pop() + point if is_partial else point)

    def add_example(self, record: VerdictRecord, model: Model) -> None:
        """A protocol for several models is saved as one verdict for each, in a row."""
        try:
            body = unpack_body(record.body)
        except InputError:  # An audit will dispute it.
            return
        messages, steps, n = body.get("messages"), body.get("steps"), model.n
        if not (isinstance(messages, int) and isinstance(steps, int)):
            return
        before = self.latest if (self.latest.n, self.latest.source) == (n, record.source) else _Pass()
        family = tuple(sorted({*before.family, Faults.of(model)}))
        self.latest = _Pass(n, record.source, family, max(before.steps, steps))
        self.content.examples.add(family, n, record.source, messages, self.latest.steps)


class Contents(Struct, array_like=True):
    """All of `Chapters` but its files. The last chapter is `open`, and so is any that is read again."""

    closed: list[_Summary] = field(default_factory=list)
    open: dict[int, _Open] = field(default_factory=lambda: {0: _Open(0)})
    examples: Library = field(default_factory=Library)
    merged: int = 0  # the chapters whose examples those are


class Files:
    """The closed chapters' contents, each named by its digest. One stays in memory until it is saved."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder, self._unsaved = folder, dict[str, bytes]()

    def put(self, data: bytes) -> str:
        self._unsaved[name := short_digest(data)] = data
        return name

    def get(self, name: str) -> bytes | None:
        """None if it is lost or damaged."""
        data = self._unsaved.get(name)
        if data is None and self._folder:
            with suppress(OSError):
                data = (self._folder / name).read_bytes()
        return data if data and short_digest(data) == name else None

    def save(self) -> None:
        """Another thread may call this."""
        for name in list(self._unsaved) if self._folder else ():
            write_file(Path(self._folder or "", name), self._unsaved[name])
            del self._unsaved[name]

    def keep_only(self, names: set[str]) -> None:
        for file in self._folder.glob("*") if self._folder else ():
            if file.name not in names:
                with suppress(OSError):
                    file.unlink()


class Chapters:
    def __init__(self, contents: Contents, files: Files, *, keeps_library: bool) -> None:
        self.contents, self._files, self._keeps_library = contents, files, keeps_library

    @property
    def position(self) -> int:
        """The first that it lacks."""
        return self.contents.open[min(self.contents.open)].next

    @property
    def end(self) -> int:
        return self._last.next

    @property
    def is_whole(self) -> bool:
        """Until it is, the libraries may hold what an earlier reading of some chapter gave."""
        return len(self.contents.open) == 1

    @property
    def _last(self) -> _Open:
        return self.contents.open[len(self.contents.closed)]

    def summaries(self) -> list[_Summary]:
        return [*self.contents.closed, self._last.summary()]

    def read(self, page: Page) -> None:
        for number in range(page.start // CHAPTER, page.next // CHAPTER + 1):
            if (chapter := self.contents.open.get(number)) and page.start <= chapter.next:
                end = min(page.next, (number + 1) * CHAPTER)
                for position, record in page.verdicts:
                    if chapter.next <= position < end:
                        self._learn(chapter, record)
                chapter.next = max(chapter.next, end)
                if chapter.next == (number + 1) * CHAPTER:
                    self._close(number)

    def reopen(self, position: int) -> None:
        """Have the chapter that holds this position read again."""
        if position < self.end:
            self.contents.open[position // CHAPTER] = _Open(position - position % CHAPTER)

    def cut(self, position: int) -> None:
        """Forget the chapter that holds this position, and all that follow."""
        contents, number = self.contents, min(position, self.end) // CHAPTER
        del contents.closed[number:]
        contents.open = {at: one for at, one in contents.open.items() if at < number}
        contents.open[number] = _Open(number * CHAPTER)
        self._unmerge(number)

    def examples(self) -> Library:
        contents = self.contents
        while contents.merged < len(contents.closed):
            if contents.closed[contents.merged].examples:
                if not (content := self._content(contents.merged)):
                    break
                contents.examples = contents.examples.merged(content.examples)
            contents.merged += 1
        return contents.examples.merged(self._last.content.examples)

    def sources(self) -> dict[str, list[tuple[int, bytes]]]:
        """For each shelf, the numbers and chains of the chapters that it is made from, latest first."""
        sources, counts = dict[str, list[tuple[int, bytes]]](), Counter[str]()
        for number, summary in reversed(list(enumerate(self.summaries()))):
            for name, count in summary.notes.items():
                if counts[name] < MOST_NOTES and len(own := sources.setdefault(name, [])) < MOST_CHAPTERS:
                    own.append((number, summary.chain))
                    counts[name] += count
        return sources

    def notes(self, shelf: str, sources: list[tuple[int, bytes]]) -> list[Studied]:
        contents = (self._content(number) or _Content() for number, _ in reversed(sources))
        return [note for content in contents for note in content.notes.get(shelf, ())][-MOST_NOTES:]

    def _learn(self, chapter: _Open, record: VerdictRecord) -> None:
        chapter.chain = hashlib.sha256(chapter.chain + record.key.encode()).digest()[:8]
        chapter.learned += 1
        if record.outcome != "verified":
            return
        if not isinstance(record.model, Model):
            chapter.add_plan(record, keeps_shapes=self._keeps_library)
        elif self._keeps_library:
            chapter.add_example(record, record.model)

    def _close(self, number: int) -> None:
        contents, chapter = self.contents, self.contents.open.pop(number)
        has_content = chapter.content != _Content()
        summary = chapter.summary(
            self._files.put(msgspec.msgpack.encode(chapter.content)) if has_content else ""
        )
        if number == len(contents.closed):
            contents.open[number + 1] = _Open(chapter.next)
        elif summary.examples != contents.closed[number].examples:
            self._unmerge(number)
        contents.closed[number : number + 1] = [summary]

    def _unmerge(self, number: int) -> None:
        if number < self.contents.merged:
            self.contents.examples, self.contents.merged = Library(), 0

    def _content(self, number: int) -> _Content | None:
        """None if its file is lost or damaged. The chapter is then read again."""
        if number == len(self.contents.closed):
            return self._last.content
        if data := self._files.get(self.contents.closed[number].content):
            return msgspec.msgpack.decode(data, type=_Content)
        if number not in self.contents.open:
            self.reopen(number * CHAPTER)
        return None


def shapes_in(summaries: list[_Summary]) -> api.Shapes:
    curve, so_far = [], _Point()
    for point in _merged([point for summary in summaries for point in summary.points]):
        so_far += point
        fitted = round(point.fitted / point.plans, 2)
        curve.append(api.ShapesPoint(so_far.plans, fitted, point.races, *point.speed_up()))
    return api.Shapes(so_far.plans, so_far.shapes, tuple(curve))


def _merged(points: list[_Point]) -> list[_Point]:
    """Into as many as a curve has. All but the last stand for about as many races."""
    size = RACES_IN_A_POINT
    while size * MOST_POINTS < sum(point.races for point in points):
        size *= 2
    merged: list[_Point] = []
    for point in points:
        merged.append(merged.pop() + point if merged and merged[-1].races < size else point)
    return merged
